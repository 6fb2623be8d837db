# Bug 967: a learner that keeps running through a rollback is overwritten

## How it showed
An independent check of rollbacks found it. The three voters were rolled back while the learner kept running. Within 6 s it had followed them, been found to differ, copied their state and deleted its own, which was the last copy of a confirmed reply. A learner that restarts with the voters keeps its disk.

## Cause
Only a replica that was starting compared its history with those of the others. A running one gave Raft whatever a leader sent. openraft takes any entry below its commit index to be its own, so it skipped
some of the leader's entries and applied the rest. In a debug build it often failed an assertion instead (`log_state_reader.rs:37`).

## Fix
[A replica checks each leader's log against its own commits](../checking-leaders.md) before Raft sees a message. The learner now refuses that leader, restarts, and waits for the operator like any other later disk.

## Cost
That page has it.

## Test
`a_learner_keeps_what_the_voters_have_lost_although_it_never_stopped`, and the generated cases in `random_rollbacks.rs`. On four real processes the learner kept its disk, and `anchors choose` listed the reply that only it held.
