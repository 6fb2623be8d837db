# Bug 464: a history could take the last of the disk from the log

## How it showed
It was found by reading the fix of [bug 370](bug-370-leader-with-no-history-is-copied.md), which caused it, and was not reproduced on a real disk. A disk with room for two states and not for three was filled at every compaction.

## Cause
The history was written until the disk refused it, and only then deleted. That failure is harmless, but the log is written at the same time, and a write to the log that fails stops the anchor.

## Fix
A history is given up before it would leave less than 256 MiB free, which is twice the size at which a log is compacted.

## Test
`a_history_leaves_the_last_of_a_disk_to_the_log` fails without the fix. It also requires that the log is still compacted.

## Cost
An anchor with less room than that keeps no history across a compaction and a restart, and logs a warning at each compaction.
