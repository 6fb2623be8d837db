# Bug 1015: a restart beside a later disk stopped the service

## How it showed
It was found by reading the code for [bug 967](bug-967-running-learner-is-overwritten.md), and shown in simulated time. After a rollback one voter waited with its later disk, and the other two served.
When one of those two restarted, the leader was deposed, and failed an assertion in openraft.

## Cause
A voter that restarts takes the highest ballot and the highest last entry of all the others. It took those of the waiting disk, which was several terms ahead. No candidate on its own side could have reached that floor.

## Fix
A survey takes no ballot, floor or membership from a log that [has parted](../checking-leaders.md) from the replica's own.

## Cost
None is known. An empty disk has parted from no log, so a voter that is emptied beside a later disk still takes that floor, and so sides with the later disk.

## Test
`a_voter_can_restart_beside_a_later_disk_that_is_many_terms_ahead`.
