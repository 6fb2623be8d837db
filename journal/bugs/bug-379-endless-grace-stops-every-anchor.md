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
`the_longest_grace_and_retention_stop_no_replica_and_no_stream`, in the ledger, fails without the fix.

## Cost
None. No format has changed.

## Independent check
The test fails with the grace backstop's sum put back. In the ledger's tests, 25 pairs of a grace and a retention, from 10 s to the longest duration that there is, went through a slow round, a crash and changes of leader.
Nothing panicked. A leader with the usual settings then ended and erased the streams, and a replay of the whole log gave the same state.

The check also read the anchor's other flags and the limits of keys and join tokens, and found no other sum that a setting can overflow as the log is applied. The grace is the only time from a flag that is in a round.
Caches of nearly 2^64 tokens, and reported speeds that were zero, tiny, huge, infinite or not a number, stopped neither the leader nor a replay.

The case was then run again with three real anchors and three gateways. With `--grace 18446744073709551615s`, a release build from before the fix panicked, and one of c3a0c6b3 served.
A stream whose client had left still ran 40 s later. The cluster gave the same reply after the leader was killed, after all three were restarted with that grace, and after they were restarted with the default. No log had a panic.
