# Bug 5: when a recovery's source died early, a good disk was erased in favour of a stale one

## How it showed
An independent check killed the source 0.15 s after the order, before the other survivor had caught up. The missing anchor then returned
with a complete log, and emptied its disk. A reply that had been committed on two good disks got 410.

## Cause
The stale survivor had taken the new generation's number before it had any of that generation's entries, and logs were ranked by
generation first.

## Fix
A log now reports the branch of its last entry, and not the branch that its replica is trying to follow. The stale survivor is
therefore still a stale log of the old generation, and goes back to that if the source is gone. A survivor that does have the recovery's
first entry has the source's whole log. [Bug 3](bug-03-returning-anchor.md) has the whole rule.

## Test
`a_recovery_whose_source_dies_at_any_moment_loses_nothing` and `recoveries_on_two_of_three_anchors_lose_nothing_however_they_fail`.

## Cost
A survivor that had started to follow a source which then dies restarts once. The changes of format are those of bug 3.

## Independent check
The fix held in the searches that were run for bug 4. A source that dies while a survivor has its log set aside is [bug 94](bug-94-recovery-overlooks-a-log-set-aside.md).
