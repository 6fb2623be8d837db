# Bug 576: a copied snapshot was lost if its first sync failed

## How it showed
An independent tester of the fix of [bug 554](bug-554-copied-snapshot-is-not-synced.md) copied data folders into place, and made writes fail during the first start. The next start served. After a reboot the snapshots had the wrong digest, and in two runs of four all three anchors emptied their disks.

## Cause
As in [bug 520](bug-520-restart-after-a-failed-sync.md), the failed sync left its pages in the cache, and the next one wrote nothing.

## Fix
A start reads the snapshot, treats it as it does the log, and reads it again. If that fails, it writes the file anew from what it read first.
The first version lacked the last step. A second tester found that it still emptied disks on btrfs and on ext4 with `data=journal`, where pages that had not been written were only dropped.
A log that has just been copied still has that gap, which is [bug 590](bug-590-copied-log-after-a-failed-sync.md).

## Test
`a_snapshot_that_was_copied_into_place_outlasts_a_power_cut_after_the_start` has this case, and fails without the fix.

## Cost
A start reads the snapshot from the disk up to three times, and holds it in memory twice for a moment.

## Independent check
A third tester made writes fail during starts in 20 rounds on btrfs and on ext4 with `data=journal`. Every round served afterwards, with all the responses that were sampled.
One disk was emptied for a wrong digest, on btrfs, during 8 s of repeated failing starts. That did not recur in seven more rounds, and its cause is not known.
