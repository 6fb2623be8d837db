# Bug 390: slow commits stretch a silent anchor's lease

## How it showed
In [the eighth check](../check-after-the-fixes.md#an-eighth-check), with seed 104004 of `jumbo_frames`, the leader stopped getting frames of over 1,500 bytes. Another anchor led and served 1.1 s later, but evicted the first only 7.0 s after the fault.
The first one's replies paused for 6.8 s, against the 5 s of promise A8. The machine was crowded, and tokens had been coming in bursts 0.2 to 0.5 s apart since before the fault, in another cluster as well.

It was then provoked with seed 104012, by adding 150 to 450 ms to each sync of the anchors. In the first of two such faults the anchor was not evicted in all the 11 s that the fault lasted, and replies paused for 11.2 s. In the second they paused for 3.3 s.
No token was wrong or lost.

## Cause
The failure detector measures silence on the ledger's clock, which a round of the leader moves by 100 ms at most (`LONGEST_TICK`), however long its commit took.
When commits are slow, each anchor has one heartbeat in each round, and so is usually two ticks old when the leader looks. That is half a lease, so all three looked overdue. The leader took that for a fault of the network,
and gave every anchor the longest lease, of 2 s on that clock. That is 18 more rounds, or 12 s if each takes 650 ms. A trace of the leader's rounds showed this both in simulated time and on real processes.
The same clock stretched retention in [bug 74](bug-74-slow-disks-stretch-retention.md) and the grace in [bug 194](bug-194-slow-disks-stretch-the-grace.md).

## Fix
An anchor has *missed* a round if the other anchors' heartbeats were committed in it and its own were not (`placement/missed_rounds.rs`). Such a round counts against it in full, up to 500 ms.
By that count it is evicted after 1.4 s, or after its lease if stalls have made that longer, or after 2 s if it still stores entries. The count is kept by the leader alone, so no format changes.
Where commits are slower still, replies can pause for over 5 s all the same, which is [bug 414](bug-414-failover-takes-many-slow-commits.md).

## Test
`a_silent_anchor_is_evicted_within_5_s_although_commits_are_slow_and_uneven` was expected to fail, and now passes unchanged.
`replies_pause_for_under_5_s_when_an_anchor_falls_silent_although_syncs_are_slow` runs whole anchors in simulated time, with syncs of 150 to 450 ms. Without the fix, replies paused for 14.1 s when a follower was cut off, and for 12.7 s
when the leader was. With it, the longest pause in twelve runs was 4.5 s.
Seed 104012 was run again on real processes. Its two faults paused replies for 10.5 and 12.2 s before the fix. In two runs after it, they paused them for 3.0 to 4.4 s, and only the faulty anchor was evicted.

`no_anchor_is_evicted_because_its_own_disk_or_the_quorum_is_slow` and `slow_rounds_in_which_most_anchors_were_silent_do_not_count_against_the_last_to_return` guard the other side.

## Cost
A running anchor that answers nothing for 1.4 s, while the others commit slowly, is now evicted. With fast commits that has always taken 400 ms. It joins again, and no token is lost.
Whole anchors were run for a minute of simulated time from each seed, with no anchor killed or cut off, and their evictions were counted:

| conditions | runs | before | with 0.8 s | with 1.4 s, as chosen | with 2 s |
|---|---|---|---|---|---|
| ten mixes of slow disks: all, two or one of them, with syncs of up to 3 s, in bursts, or beside slow links | 6 to 10 of each | 0 | | 0 | |
| one sync in ten stalls for 1 to 2.5 s, on every disk | 40 | 2 | 14 | 5 | 4 |
| syncs of 150 to 450 ms, and links whose delay leaps to 200 to 600 ms | 40 | 1 | 15 | 3 | 3 |

The stalled syncs cause elections, and in the cases that were traced, the evicted anchor had answered nothing since one. Giving 2 s to every anchor that still answers Raft's heartbeats therefore hardly helped, and was left out.
With 2 s for all, replies paused for up to 5.04 s in simulated time and 5.7 s on real processes.

## Independent check
With the fix switched off, the test of whole anchors fails with a pause of 13.4 s. The cost was measured again, in runs of a simulated minute with harsher faults:

| conditions | runs | evictions before | after |
|---|---|---|---|
| fast disks, of whose syncs one in ten stalls for 1 to 2.5 s | 24 | 14 | 14 |
| the same stalls among syncs of 150 to 450 ms | 48 | 1 | 2 |
| syncs of 150 to 450 ms, and links that take 200 to 600 ms for a fifth of the time | 48 | 33 | 39 |

So most evictions under such faults are older than the fix. Ten runs first differed at an eviction that the fix added. In each, that anchor had missed slow rounds and was not storing entries, and only two came within six rounds of an election.
Counting less after an election would therefore spare few anchors, and would delay the eviction of a deposed leader, which is how the bug first showed. It was not built.

No promise was found broken by the added evictions. An eviction takes no vote, which only the [voters' joint word](bug-42-failing-leader-takes-a-vote.md) does. It ends no stream either, because an anchor that joins again as the same process
is recorded as having been silent, and only confirmed crashes count towards that. In five runs with streams and 12 evictions, the list of members never changed and every token was the oracle's. The longest pause was the same as without the fix in four of them,
and 4.1 s against 3.8 s in the fifth.
