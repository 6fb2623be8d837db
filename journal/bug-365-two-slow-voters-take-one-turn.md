# Bug 365: voters with very slow disks can set their logs aside together, again and again

This bug is open.

## How it showed
An independent check of [bug 328](bug-328-recovery-waits-for-a-voter-that-cannot-copy.md) ordered a recovery in which two of three voters had to copy the ledger afresh, in simulated time.
Every piece of work on the first one's disk took 2.5 s, and on the second's 0.9 s. Both set their logs aside, took them back, and did so again every 20 s, as in [bug 274](bug-274-restarts-while-a-recovery-waits.md).
No anchor served in the 70 s that were watched. Without the fix of bug 328 they served after 41 s.

With 2 s on the first disk, or 0.3 s on the second, the recovery completed. It did not with 3 s and 1.5 s, with or without the fix of bug 328: the first voter then took its log back before it had a leader.

## Cause
After a voter has decided to set its log aside, it makes sure that its disk has a copy of that log (`follow` in `membership/branches.rs`), and meanwhile it still reports the log. If that takes over 2 s, the next voter passes it over.
Neither asks the others again before it acts, so both become empty, and elect no one.

The copy is written only once, and later attempts only list the folder. So a real disk would have to take over 2 s for that, each time. It has not been seen with real processes, where only syncs were delayed.

## What was tried
No fix has been built. A voter could remember that it has made the copy, and set its log aside only in a later round of its survey, with no wait for the disk in between.
That changes the step which keeps commands from being dropped before they are copied, so it needs a search for lost commits of its own.
The fix of bug 328 stays, since without it one cut link stops such a recovery.

## Test
`a_recovery_completes_although_a_voter_takes_longer_than_a_turn_to_set_its_log_aside` is expected to fail.
