# Bug 1571: prompts queued at the one anchor that had peers

**Found by** a test of promise 4, which passed at its own seed and failed at others.

**How it showed.** 200 clients sent prompts of 1,000 tokens for replies of 48, and peers that fail one chat in four joined one anchor of three. Timed from the request, the p99 was 1.11 to 1.27 times that with no peers over eight seeds, and 1.20 on average.
The slowest replies had an ordinary TPOT, but waited 1.7 to 2.7 s for their first tokens, against 0.8.

**Cause.** Placement took an anchor's prefill to be the greater of its queue and the last second's arrivals. Under this load the arrivals were about 11,000 tokens on every anchor, and hid a queue of 11,000 on the favoured one against 3,000 on the others.

**Rule and fix.** Peers may draw streams to an anchor, but not a queue. An anchor whose passes are longer than the mean is avoided while its queue is longer than the mean by what promise 4 allows for extra prefill.

| over eight seeds | mean | worst |
|---|---|---|
| before | 1.20 | 1.27 |
| avoiding only the account's own queue | 1.15 | 1.26 |
| halving the allowance for arrivals | 1.12 | 1.22 |
| **avoiding the whole queue** | 1.06 | 1.09 |

**Cost.** None that we could measure. The runs with no peers kept the same p99.

**Test.** `peers_that_favour_one_anchor_draw_no_queue_of_200_clients_to_it` is unchanged. `nor_do_they_draw_such_a_queue_with_other_seeds` was expected to fail at seed 2, and now demands the limit at seeds 2 to 5.
