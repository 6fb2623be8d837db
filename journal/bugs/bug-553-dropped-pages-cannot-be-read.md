# Bug 553: after a failed sync, an anchor could not start until its machine was rebooted

## How it showed
The independent tester who had found [bug 520](bug-520-restart-after-a-failed-sync.md) ran its case on the first version of that fix, which caused this bug. Nothing was lost any more.
But once the pool had room again, every start ended with an I/O error and the advice to replace the disk, in four runs of four.

## Cause
That version only dropped the log from the cache. ext4 then refused to read the pages whose writing had failed, until it was mounted again. The database reads them when it checks its newest commit.

## Fix
Those pages are written again and synced before they are dropped. At first the whole file was, which was [bug 567](bug-567-start-needs-room-for-a-second-log.md).

## Test
`a_file_is_written_again_only_if_the_disk_is_not_seen_to_have_it` fails without the fix. It shows only that the file is written again, since a real sync can be made to fail only by a privileged test.
The case of bug 520 was run again on real disks in three ways: with a power cut, with an orderly reboot, and with restarts while the pool stayed full. Every anchor served within a second of its start, and all 3,105 responses were kept.

## Cost
See bug 520. If the kernel has itself evicted those pages before the anchor starts, the start still fails until the machine is rebooted, as it did before. That is [bug 568](bug-568-evicted-pages-need-a-reboot.md).
