# Bug 617: hostile newcomers read four times their share of the chats

**Found by** the lab's attacks.

**How it showed.** Twelve `reader` peers beside 300 `too-slow` ones and the usual 600 read 5.2% of the chats, and 5.6% when anchors draft too. The limit is 2.6%.

**Cause.** Chats are opened to trials by all newcomers' share of the pool, and any newcomer may read any of them.

**Fix.** None yet: **this is open.** Four variants opened only some of those chats to peers on their first trial, by those peers' own share. All were rehearsed with seed 1.

| who counts towards that share | peers alone | anchors draft too | promise 4 with long prompts |
|---|---|---|---|
| those that have not finished a job since their last quarantine | 4.7% | 4.9% | not run |
| those on, or waiting for, their connection's first job | 4.2% | 4.1% | holds |
| only those waiting for it | 2.3% | 3.0% | holds |
| the same, as a share of the pool with its reserve | 2.1% | 2.8% | **broken** |

None meets the limit with the default policy, so none was kept. The last two differ very little, which suggests that `peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others` passes by luck.
Trace that test's slowest replies first. Then try an allowance of chats for each newcomer.

**Cost.** None.

**Test.** `slow_newcomers_open_no_more_chats_to_peers_that_only_read` is expected to fail.
