# Bug 390 (open): slow commits stretch a silent anchor's lease

## How it showed
In [the eighth check](check-after-the-fixes.md#an-eighth-check), with seed 104004 of `jumbo_frames`, the leader stopped getting frames of over 1,500 bytes. Another anchor led and served 1.1 s later, but evicted the first only 7.0 s after the fault.
The first one's replies paused for 6.8 s, against the 5 s of promise A8. The machine was crowded, and tokens had been coming in bursts 0.2 to 0.5 s apart since before the fault, in another cluster as well.

It was then provoked with seed 104012, by adding 150 to 450 ms to each sync of the anchors. In the first of two such faults the anchor was not evicted in all the 11 s that the fault lasted, and replies paused for 11.2 s. In the second they paused for 3.3 s.
No token was wrong or lost.

## Cause
This comes from reading the code, and fits the times. The failure detector measures silence on the ledger's clock, which a round of the leader moves by 100 ms at most (`LONGEST_TICK`), however long its commit took.
Uneven commits also look like stalls, which lengthen a busy anchor's lease to as much as 2 s. That is up to 20 rounds, or 7 s if each takes 350 ms.
The same clock stretched retention in [bug 74](bug-74-slow-disks-stretch-retention.md) and the grace in [bug 194](bug-194-slow-disks-stretch-the-grace.md).
A paused or cut-off anchor should be affected in the same way, though that was not run.

## Fix
None has been tried. Counting a slow round in full would also count a stall of the quorum against an anchor whose heartbeat is waiting for that same commit.
A fix could count only the rounds in which other anchors' heartbeats were committed.

## Test
`a_silent_anchor_is_evicted_within_5_s_although_commits_are_slow_and_uneven` is expected to fail. It shows the cause in the ledger alone.
