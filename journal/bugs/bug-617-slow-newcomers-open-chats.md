# Bug 617: hostile newcomers read four times their share of the chats

**Found by** the lab's attacks.

**How it showed.** Twelve `reader` peers beside 300 `too-slow` ones and the usual 600 read 5.2% of the chats, and 5.6% when anchors draft too. The limit is 2.6%.

**Cause.** Chats are opened to trials by all newcomers' share of the pool, and any newcomer may read any of them.

**What failed.** Four variants opened only some of those chats to peers on their first trial, by those peers' own share. All were rehearsed with seed 1.

| who counts towards that share | peers alone | anchors draft too | promise 4 with long prompts |
|---|---|---|---|
| those that have not finished a job since their last quarantine | 4.7% | 4.9% | not run |
| those on, or waiting for, their connection's first job | 4.2% | 4.1% | holds |
| only those waiting for it | 2.3% | 3.0% | holds |
| the same, as a share of the pool with its reserve | 2.1% | 2.8% | **broken** |

None meets the limit with the default policy, so none was kept. The last two differ very little, which suggests that `peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others` passes by luck.

**Fix.** The limit is on each peer, so it is now kept for each peer (`peers/reading_limit.rs`). After a trial with no right token, a peer waits on average for as many chats as the anchor has peers.
If it leaves meanwhile, its join token's new connections wait too. The readers now see 1.3% of the chats, which is their share.

Two other designs were rejected on paper. If the next connection inherits a departed peer's debt, honest newcomers pay it and the reader takes their places. A fixed wait would leave an anchor with no peer for hundreds of chats after all had reconnected, so the waits are random.

**Cost.** An honest newcomer whose first trial ends before it has drafted anything waits too.

**Test.** `slow_newcomers_open_no_more_chats_to_peers_that_only_read` and `peers_that_deliver_nothing_read_under_twice_their_share_beside_any_other_newcomers`.
