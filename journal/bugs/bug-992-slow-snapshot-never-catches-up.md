# Bug 992: an anchor behind a slow link was sent one snapshot after another

## How it showed
An independent check of the core emptied an anchor whose link needed longer for a snapshot than the time between compactions. After 960 s it was on its third.

## Cause
The leader dropped the entries after that snapshot at its next compaction.

## Fix
It keeps them in memory until the receiver has them, falls silent, or is 128 MiB behind. Its disk is compacted as before, since putting that off would keep erased text there.

## Cost
The receiver is sent text that was erased during its transfer, and so may another anchor that returns meanwhile. It leaves their disks at their next compaction.

## Test
`a_replica_catches_up_although_its_snapshot_takes_longer_than_two_compactions`.
