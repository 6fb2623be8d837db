# Bug 632: newcomers waited for a trial after others had left

**How it showed.** It was a known issue of 0.2. After twelve new peers had left in the middle of jobs, a newcomer waited for 48 chats.

**Cause.** The chats that those peers had read were a debt of all newcomers together, and debts added up.

**Fix.** That debt is gone, since [each peer now has its own limit](bug-617-slow-newcomers-open-chats.md). A peer that has delivered a token delays no one by leaving.

**What must remain.** If a peer reads a chat, delivers nothing and leaves, newcomers with the same join token still wait. One of them may be that peer, and it may read only 2 of every N chats in a pool of N. So no rule that keeps that limit can give a mean wait under N/2.
Ours is about N, and never over 2N, however many have left. Other join tokens do not wait.

**Test.** `a_newcomer_soon_gets_a_trial_although_other_new_peers_have_left_in_the_middle_of_jobs`.
