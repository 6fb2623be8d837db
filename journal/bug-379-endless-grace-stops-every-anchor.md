# Bug 379: the longest possible grace stopped every anchor for good

## How it showed
An independent check of [bug 346](bug-346-long-grace-slows-every-round.md) started three anchors with `--grace 18446744073709551615s`, as someone might who means "never". All three panicked.
They panicked again when they were restarted with the default grace, so the cluster could not be started from its disks.

## Cause
The grace backstop added the grace to its allowance and to the date of a note, and those sums overflowed. At first only a leader did so, and correcting the flag was enough.
Since the fix of [bug 231](bug-231-grace-ends-late-on-very-slow-disks.md) the grace is in each round of the log, so every replica met the overflow whenever it replayed that round.
A leader's sums with `--retention` could overflow too.

## Fix
Those sums saturate.

## Test
`the_longest_grace_and_retention_stop_no_replica_and_no_stream`, in the ledger, fails without the fix. The case was not run again with real processes.

## Cost
None. No format has changed.

## Independent check
There has been none.
