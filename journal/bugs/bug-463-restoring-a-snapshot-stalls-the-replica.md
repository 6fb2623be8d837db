# Bug 463: restoring a snapshot stalled the rest of the replica

## How it showed
It was found by reading the fix of [bug 370](bug-370-leader-with-no-history-is-copied.md), which caused it. While a snapshot was decoded, at a start or from a leader, the replica wrote nothing to its log and did not update its status, and one of the runtime's threads was blocked.
A simulation cannot show this, since decoding takes no time there.

## Cause
The task that tends the history's files asks ten times a second which state was last agreed. That took the machine's lock, which another thread holds for the whole of a restore. The same task writes the log and watches the replica's health.

## Fix
The question no longer waits for the lock (`Applier::agreed_index`). If the machine is in use, it is asked again 100 ms later. A file that has become too old is deleted whatever the answer.

## Test
`asking_what_is_agreed_does_not_wait_for_a_snapshot_to_be_restored` fails without the fix.

## Cost
A busy replica may delete a history's file some tenths of a second later.
