# Bug 380: one bad bit in a leader's count of the time erased every finished reply

## How it showed
An independent check of [bug 346](bug-346-long-grace-slows-every-round.md) found it by reading, and showed it in the ledger's tests.
It added 4,096 s to the time that the leader's [retention backstop](bug-74-slow-disks-stretch-retention.md) had counted, as faulty memory might. A reply that had ended 3 s before was then erased.

## Cause
The backstop is no part of the replicated state, so the state's checksums did not cover it. Its notes had checksums, but the count that gives their age had none, and nor had the reading that it derived from them.
Every replica obeys a leader's decision to erase.

## Fix
The count has a checksum, so the anchor stops instead. The reading is no longer stored, but is looked up when it is needed.

## Test
`a_leader_whose_own_count_of_the_time_has_gone_bad_makes_no_replica_drop_a_reply`, in the ledger, fails without the fix.

## Cost
None. No format has changed. The leader's settings still have no checksum, which is part of [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md).

## Independent check
The test fails if the count is not verified. The count is written in one place, together with its checksum, and its default has a valid one.
A search of 100 seeds, with about 600 steps each, mixed slow rounds, outages, new terms, restarts of the planner and returns to an older state. It raised no false alarm, and no reply was erased early.

The backstop's other fields still have no checksum. By reading, damage to them can add at most 30 s to the count for one round, which is the most that a slow round may count. That was not run, and nor were real processes.
