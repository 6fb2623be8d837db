# Bug 967: a learner that keeps running through a rollback is overwritten

## How it showed
An independent check of rollbacks found it. The three voters were rolled back while the learner kept running. Within 6 s it had followed them, been found to differ, copied their state and deleted its own, which was the last copy of a confirmed reply. A learner that restarts with the voters keeps its disk.

## Cause
Only a replica that is starting heeds `Writes`, the comparison of its history with those of the others.

## Fix
No fix has been tried yet.
