# Bug 1060: on slow disks, a dead leader keeps its vote for over 2 s

## How it showed
An independent check of the fixes to replication killed the leader, with syncs of 120 ms, and restarted another anchor 2.05 s later. That anchor then waited for the dead one. Before those fixes, 120 ms was safe, and 200 ms was not.

## Cause
It is not known. The check suspected the blank entry that the fix of bug 1048 logs before each demotion.

## Fix
This is open. 685824be let any entry of the last 0.6 s take the blank one's place. That changed nothing on real processes or in simulated time, so it was undone. A new leader may have no such entry yet, and counting the first entry of its term has not been tried.

The fix of bug 1048 was kept, since that outage needs no exact timing.

## Test
`a_restart_2_s_after_an_exit_is_safe_although_syncs_are_slow` is expected to fail. It passes with syncs of up to 90 ms.
