# Bug 1060: on slow disks, a dead leader keeps its vote for over 2 s (partly open)

## How it showed
An independent check of the fixes to replication killed the leader, with syncs of 120 ms, and restarted another anchor 2.05 s later. That anchor then waited for the dead one. Before those fixes, 120 ms was safe, and 200 ms was not.

## Cause
A trace in simulated time showed five steps in a row, which took 2.17 s:

| step | seconds |
|---|---|
| the election | 0.37 |
| the new leader waits to hear from every member | 0.43 |
| the voters confirm that the process has ended | 1.00 |
| the remaining voters store a new entry, which the fix of bug 1048 added | 0.13 |
| the demotion is committed | 0.24 |

## Fix
The voters are now asked during the new leader's wait. They are still not asked within 0.3 s of the last leader's loss, so on fast disks an anchor has as long to come back as before.

Their second also counts from the dead voter's last call, and no longer from the question. It ends at most 1.4 s after that call, as it always did on fast disks, and each voter still tries for at least 0.3 s.
So a slow election no longer adds to it, no vote is taken sooner than on fast disks, and the check of the remaining disks is unchanged.

At first an entry that had reached neither the leader's disk nor a quorum also counted as new, which saved one sync under load. That was undone, because a disk may have stored such an entry before it hung ([bug 1084](bug-1084-slow-leader-demotes-beside-a-hung-disk.md)).

| in simulated time | the slowest syncs that were safe in every run |
|---|---|
| without the check of bug 1048 | 120 ms, and 150 ms failed in 1 run of 9 |
| with that check | 90 ms |
| asking during the wait | 135 ms |
| and counting entries that are on their way, which was undone | 165 ms |
| asking during the wait, and counting from the dead voter's last call, which is the fix | 150 ms, and slower ones were not searched |

685824be had let any entry of the last 0.6 s count, and changed nothing. It noted the log's end before the voters were asked, so that note had always expired a second later.

## What is left
The election and the demotion each need syncs, and a restart is safe only once the demotion is committed. So no design meets 2 s on every disk. With syncs of 300 ms, the new entry and the demotion do not fit in the 0.6 s that remain, and the wait of bug 601 lasts longer than 2 s.
Dropping the new entry would bring back bug 1048, and a shorter second would expose more restarts to bug 603. A cluster with a witness does not wait.

## Cost
After a slow election, a leader that has exited has less time to come back before it loses its vote. It still has as long as a follower.

## Test
`a_restart_2_s_after_an_exit_is_safe_although_syncs_are_slow` tries 120 and 150 ms. `a_restart_2_s_after_an_exit_is_safe_although_syncs_take_300_ms` is expected to fail.
