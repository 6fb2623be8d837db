# Bug 576: a copied snapshot was lost if its first sync failed

## How it showed
An independent tester of the fix of [bug 554](bug-554-copied-snapshot-is-not-synced.md) copied data folders into place, and made writes fail during the first start. The next start served. After a reboot the snapshots had the wrong digest, and in two runs of four all three anchors emptied their disks.

## Cause
As in [bug 520](bug-520-restart-after-a-failed-sync.md), the failed sync left its pages in the cache, and the next one wrote nothing.

## Fix
A start reads the snapshot, treats it as it does the log, and reads it again. If that fails, it writes the file anew from what it read first.
The first version lacked the last step. A second tester found that it still emptied disks on btrfs and on ext4 with `data=journal`, where pages that had not been written were only dropped.
By reading, a log that has just been copied may have the same gap on those file systems. That was not followed up.

## Test
`a_snapshot_that_was_copied_into_place_outlasts_a_power_cut_after_the_start` has this case, and fails without the fix.

## Cost
A start reads the snapshot from the disk up to three times, and holds it in memory twice for a moment.
