# Bug 568: after a failed sync, an anchor did not start until its machine was rebooted

Nothing was lost. An independent tester of the fix of [bug 520](bug-520-restart-after-a-failed-sync.md) found it.

## How it showed
A sync of the log failed on ext4, and the kernel dropped those pages from its cache before the anchor had been started with a working disk. The tester dropped them by hand.
Every start then ended with an I/O error, until the disk was mounted again.

## Cause
ext4 refuses to read pages whose writing has failed, and the database reads them when it checks its newest commit.

## What was tried
Writing zeros over the pages that cannot be read worked in one run. It was not adopted, because a passing read error would then destroy a sound log.

## Fix
An anchor that cannot read its log asks the other anchors in its settings. If one serves, it puts the files in quarantine and copies the ledger, as it does for a corrupt disk.
If none serves, the files may be the only copy and may be sound, so it leaves them alone and exits as before. The package starts it again every 2 s, so it returns once the others serve. A pilot still needs the reboot.

## Cost
A passing read error at a start now costs a copy of the ledger.

## Tests
`a_replica_starts_after_a_failed_sync_although_those_pages_have_left_the_cache` was expected to fail, and passes. `files_that_cannot_be_read_are_left_alone_while_no_other_replica_serves` guards the other side. Both use a simulated disk.
