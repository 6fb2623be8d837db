# Bug 1060: a dead voter kept its vote for over 2 s on slow disks

## How it showed
An independent check of the fix of bug 1048 killed the leader, with syncs of 120 ms, and restarted another anchor 2.05 s later. In four of six trials that anchor then waited for the dead one.

## Cause
Every demotion waited for a blank entry's sync first.

## Fix
Any entry of the last 0.6 s serves as that proof, and a running ledger logs one every 75 ms. The cost is that a disk which hangs within those 0.6 s goes unnoticed.

## Test
`a_restart_2_s_after_an_exit_is_safe_although_syncs_are_slow`
