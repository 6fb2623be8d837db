# Bug 274: two voters can keep restarting while a failed recovery waits for the operator

This is open. No fix has been tried.

## How it showed
The search of [bug 93](bug-93-wrong-clock-in-a-recovery.md) begins with a recovery whose source has a fast clock, and then orders more recoveries amid faults. In 3 of 250 new seeds, with four or five anchors, the restarts did not end
with the faults. Two voters each restarted twice about every 5 s, for all of the 30 s that were watched. No anchor served, and the voters asked for `anchors recover`. Every acknowledged command was still on some disk.
That command was then refused at each of 120 tries over 20 s, because a voter had set its log aside, so the outage does not end. Stopping those voters before the command has not been tried, and may lose what only they hold.

## Cause
It has not been traced. The reasons for the restarts and their period suggest that each voter sets its log aside to follow a recovery, takes it back because no leader appears (`membership/branches.rs`), and then follows the same recovery again.
The same seeds fail without the fix of bug 233, and without the enlisting of bug 138.

## Test
`voters_do_not_keep_restarting_while_a_failed_recovery_waits_for_the_operator` is expected to fail. It replays those seeds, so a change to the simulation's timing may need new ones.
