# Bug 520: an anchor that restarted after a failed sync lost its ledger at the next reboot

## How it showed
An independent tester of the core found it, with real processes. The three anchors' disks were thin volumes in one pool. The pool filled, their syncs failed, and they exited, as they should.
Space was freed, and they were started again and served. After an orderly reboot, each found its log corrupt and emptied its disk. All 906 confirmed responses were gone.
That happened in three of four runs, and the fourth needed a forced recovery. A lone anchor needs only one such error, as the test shows.
It was worse if the anchors were restarted every 2 s while the pool stayed full, as the packaged unit does. Three runs of three then lost everything at the reboot, since opening a log also commits.

## Cause
When a sync fails, Linux marks its pages clean and keeps them in the cache. The restarted anchor read the failed commit from there, and found its checksums good.
Later syncs succeeded without writing those pages, and every later commit pointed to them. So until the next compaction, no commit on the disk itself was whole.

## Fix
Before it opens its log, an anchor compares the file with what is on the disk, writes whatever differs again in place, and syncs it. It does not start if that fails, so nothing is ever built on pages that the disk lacks.
It then has Linux drop the file from the cache, and so reads only what is really on the disk. The first version of the fix did only that, which was [bug 553](bug-553-dropped-pages-cannot-be-read.md).
The snapshot [gets the same treatment](bug-576-copied-snapshot-after-a-failed-sync.md), since an operator may have copied it.

Copying the log to a new file would do too. But it needs room for a second log just when the disk has been full, so it was not chosen.

## Test
`replicas_that_restart_after_a_failed_sync_lose_nothing_at_the_next_reboot` fails without the fix. The simulated disk has learnt this fault for it.

## Cost
Every start reads the log and the snapshot from the disk twice more. Where the cache cannot be passed by, it writes them whole and reads them back instead. With a log of 150 MiB on a disk of 125 MB/s, that added 3.5 s to a restart. A log is compacted at about 128 MiB.

## Independent check
A tester ran the first case in seven variants, on the fix as it stood after bug 553, and every response was kept. They also made random writes fail under all three anchors, with restarts and then reboots or power cuts.
In 55 rounds on ext4, XFS and btrfs, no log was found corrupt, and all 11,693 responses were read back unchanged. Without the fix, a log was corrupt in the fourth round. The check found bugs [567](bug-567-start-needs-room-for-a-second-log.md) and [568](bug-568-evicted-pages-need-a-reboot.md).
