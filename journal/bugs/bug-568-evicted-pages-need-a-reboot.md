# Bug 568 (open): after a failed sync, an anchor may not start until its machine is rebooted

Nothing is lost. It is older than the fix of [bug 520](bug-520-restart-after-a-failed-sync.md), and an independent tester of that fix found it.

## How it shows
A sync of the log fails on ext4, and the kernel drops those pages from its cache before the anchor has been started with a working disk. The tester dropped them by hand.
Every start then ends with an I/O error, until the disk is mounted again. In two runs of two, every response was there afterwards.

## Cause
ext4 refuses to read pages whose writing has failed, and the database reads them when it checks its newest commit.

## What was tried
Writing zeros over the pages that cannot be read worked in one run. It was not adopted, because a passing read error would then destroy a sound log.
The anchor's message and [the runbook](../../docs/runbooks.md) now advise a reboot before a disk is replaced.

## Test
`a_replica_starts_after_a_failed_sync_although_those_pages_have_left_the_cache` is expected to fail.
