# Bug 365: voters with very slow disks could set their logs aside together, again and again

## How it showed
An independent check of [bug 328](bug-328-recovery-waits-for-a-voter-that-cannot-copy.md) ordered a recovery in which two of three voters had to copy the ledger afresh, in simulated time.
Every piece of work on the first one's disk took 2.5 s, and on the second's 0.9 s. Both set their logs aside, took them back, and did so again every 20 s, as in [bug 274](bug-274-restarts-while-a-recovery-waits.md).
No anchor served in the 70 s that were watched. Without the fix of bug 328 they served after 41 s.

With 2 s on the first disk, or 0.3 s on the second, the recovery completed. It did not with 3 s and 1.5 s, with or without the fix of bug 328: the first voter then took its log back before it had a leader.

## Cause
After a voter had decided to set its log aside, it made sure that its disk had a copy of that log (`follow` in `membership/branches.rs`), and meanwhile it still reported the log. If that took over 2 s, the next voter passed it over.
Neither asked the others again before it acted, so both became empty, and elected no one.

The copy was written only once, and later attempts only listed the folder. So a real disk would have had to take over 2 s for that, each time. It has not been seen with real processes, where only syncs were delayed.

## Fix
A voter makes the copy first, and its survey remembers the last entry of the log that was copied. Only in a later round does it ask whether its turn has come, and it then acts with no wait for the disk.
The 2 s after which it passes another voter over are counted from that round, so two voters with equally slow disks keep their order.

No command is dropped before it has been copied. The survey remembers only a copy that it has seen made or found, and a restart forgets it. Copies are deleted only to make room for a later one, or by age once the
replica serves, when its log can no longer move. A voter that copies from a branch which serves already does so in one round, as before.

## Test
`a_recovery_completes_although_a_voter_takes_longer_than_a_turn_to_set_its_log_aside` fails without the fix. With it, the anchors serve after 30 s, and each voter restarts once.
`a_voter_that_waits_for_its_turn_has_copied_its_log_by_the_time_that_it_sets_it_aside` guards the copy, with a loss of power at 15 different moments.

Thirteen other pairs of delays, from 2 ms to 4 s, all served within 42 s. With 2.8 to 3 s on the first disk and 0.9 to 1.5 s on the second, the first voter still took its log back once, and the second then went first.
The five searches in `random_recoveries.rs` each passed 60 new seeds, with no lost commit. This was all in simulated time.

## Cost
A voter takes its turn one round later, which is 0.2 s. No format has changed.

## Independent check
It found no way to drop a command with no copy. A round can fail to move the log only if the snapshot lies beyond the shared point, and then a copy is always made. That copy holds the whole log, so it
still serves if the best branch or the shared point changes. Any round that moves the log forgets the copy, and a survey that runs beside Raft copies nothing. A copy that an operator deletes while the voter waits is no longer written again.

A search with 60 seeds, on three and five voters, mixed slow and failing disks, partitions, and restarts of the voters and the source. Every 50 ms until a voter served, its log or its copy had to replay to the text that it was giving up.
That always held, and every recovery completed. No real processes were used.
