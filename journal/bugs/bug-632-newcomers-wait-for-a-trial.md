# Bug 632 (open): newcomers wait for a trial after others have left

After new peers have left in the middle of their jobs, other newcomers can wait for dozens of chats before they get a trial, unless the anchor has no proven peer. It was listed as a known issue of 0.2.

A peer has no lasting identity, so newcomers are judged as a group. The chats that those who left had read come out of the group's share. No fix has been tried since it was listed.

**Test.** `a_newcomer_soon_gets_a_trial_although_other_new_peers_have_left_in_the_middle_of_jobs` is expected to fail. After twelve departures it waits for 48 chats.
