# Bug 967: a learner that keeps running through a rollback is overwritten

## How it showed
An independent check of rollbacks found it. The three voters were rolled back while the learner kept running. Within 6 s it had followed them, been found to differ, copied their state and deleted its own, which was the last copy of a confirmed reply. A learner that restarts with the voters keeps its disk.

## Cause
Only a replica that is starting heeds `Writes`, the comparison of its history with those of the others.

## Fix
No fix has been tried yet.

## Test
`a_learner_keeps_what_the_voters_have_lost_although_it_never_stopped` shows it, and is expected to fail.
With 3 of 8 seeds the same steps instead fail an assertion in openraft (`log_state_reader.rs:37`), and so do all 8 if the servers do not restart after their images are taken. The test's seed shows the overwriting.
