# Bug 590: a log that has just been copied can be lost if its first sync fails

This is fixed. `storage/secure.rs` holds a file's bytes while its cache is dropped, and writes again each piece that then differs, for the log and the snapshot alike. Its test passes unchanged. The fix has not been tried on a real failing disk. The rest of this file is from before that.

It is what the fix of [bug 576](bug-576-copied-snapshot-after-a-failed-sync.md) leaves, and is older. An independent tester of that fix found it, with real processes.

## How it shows
Data folders are copied into place on ext4 with `data=journal`, and a tenth of the writes fail during the first start. The anchor finds its log corrupt and empties its disk. In six rounds that befell 10 of 18 disks, and four times the cluster did not serve.
The ledger is lost unless the operator still has the copy's source. It did not happen on ext4 with its default options, and the runs on btrfs were inconclusive.

## Cause
A start writes again what it sees to differ from the disk, and then drops the log from the cache. On such a file system it cannot see the difference. For a log that the anchor wrote itself, only a commit that no one was told of is dropped. For a copy, it can be all of it.

## What is left to try
The log could be read before it is dropped, and written anew if it then differs, as the snapshot is. That has not been tried. Until then, run `sync -f` on a data folder that you have copied, and keep its source until the cluster serves.

## Test
`a_log_that_was_copied_into_place_is_kept_although_its_first_sync_failed` is expected to fail.
