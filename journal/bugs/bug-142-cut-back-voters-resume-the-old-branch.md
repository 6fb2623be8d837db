# Bug 142: voters that had been cut back for a recovery resumed the old branch

## How it showed
The seeded search for [bug 93](bug-93-wrong-clock-in-a-recovery.md) broke one of Raft's assertions in 2 seeds of 300. Three voters had dropped their entries beyond a completed
recovery's fork, and its source died before it had sent them any. They went back to the old branch and served it, while a learner still held the committed entries that they had dropped.
So one branch had two histories. It needs no wrong clock.

## Cause
A log counts as one of the old branch until it has an entry beyond the fork ([bug 5](bug-05-interrupted-recovery.md)). Nothing said that it had lost entries of that branch, so the voters' survey took it at its word.

## Fix
A log records that it was cut back, until it has caught up again, and a survey counts it as an empty one. If most voters are such, they wait, as after the loss of their disks.
They then follow the source when it returns, or an operator forces a recovery from the longest log.

## Test
`voters_that_were_cut_back_for_a_recovery_do_not_resume_the_old_branch_without_its_commits`. The search then passed 600 seeds.

## Cost
The log's header and a replica's report each have one more field.

## Independent check
The test fails with the fix switched off. Each of the three searches in `random_recoveries.rs` passed 200 new seeds, and the search that was run for [bug 133](bug-133-voters-beside-a-learner-with-a-slow-clock.md)
left no anchor waiting for ever. This was all in simulated time.
