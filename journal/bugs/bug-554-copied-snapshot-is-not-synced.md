# Bug 554: a snapshot that an operator had copied into place was never synced

## How it showed
It was a lead that an independent tester of the core had no time for. A test on a simulated disk confirmed it.
An operator brings back a ledger with `cp`, or moves a data folder, and starts the anchor. If its machine lost power before the kernel had written the copy, the anchor found its snapshot corrupt, and emptied its disk.

## Cause
An anchor syncs the snapshots that it writes, and took any that it could read to be on the disk.

## Fix
An anchor syncs its snapshot when it starts, with the care that [bug 576](bug-576-copied-snapshot-after-a-failed-sync.md) added. Its log is [written again](bug-520-restart-after-a-failed-sync.md) anyway.

## Test
`a_snapshot_that_was_copied_into_place_outlasts_a_power_cut_after_the_start` fails without the fix.

## Cost
A start takes one more sync.

## Independent check
With real processes, a copy, a start and a power cut emptied all three disks without the fix, and none in three runs with it. The check found bug 576.
