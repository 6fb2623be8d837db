# Bug 575: on btrfs, a failed sync lost the ledger again

## How it showed
An independent tester of the fix of [bug 567](bug-567-start-needs-room-for-a-second-log.md) made one write fail under each of three anchors on btrfs. After a restart and then an orderly reboot, all three emptied their disks, in four runs of seven. On ext4 with `data=journal` they did so in four of four.
That is [bug 520](bug-520-restart-after-a-failed-sync.md). A shortcut in the fix of bug 567 had brought it back, and the builds before that shortcut lost nothing.

## Cause
The anchor left its log in the cache if it saw no difference from the disk. But btrfs answers some `O_DIRECT` reads from the cache, and takes pages whose first write failed for holes.

## Fix
The log is always dropped from the cache.

## Test
`a_file_leaves_the_cache_although_no_difference_was_seen` fails without the fix. On a file system in memory it shows nothing.

## Cost
A start reads the log from the disk once more.

## Independent check
With real processes, everything was kept in ten runs on btrfs and six on ext4 with `data=journal`, and in 12 rounds of write errors and reboots on btrfs with compression.
