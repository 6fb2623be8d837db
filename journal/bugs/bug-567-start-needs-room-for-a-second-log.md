# Bug 567: on a copy-on-write disk, a start needed room for a second log

## How it showed
An independent tester of the fix of [bug 553](bug-553-dropped-pages-cannot-be-read.md), which caused it, copied a data folder with `cp -a` on XFS and on btrfs. The log took 80 MiB, and 50 MiB were free.
Every start then filled the disk and failed. No sync had failed before, and nothing was lost.

## Cause
That fix wrote the whole log again. Its blocks were shared with the copy, so each needed a new one.

## Fix
The log is also read with `O_DIRECT`, which passes the cache by, and only a megabyte that differs or cannot be read that way is written again. So an ordinary start writes none of it.

## Test
`a_file_is_written_again_only_if_the_disk_is_not_seen_to_have_it` fails if everything is written.

## Independent check
With real processes, the first case served within 2.6 s and took at most 1 MiB. With a log of 121 MiB on a disk of 125 MB/s, a restart took about 3.7 s longer than before the fix of bug 520. The check found [bug 575](bug-575-failed-sync-on-btrfs.md).
