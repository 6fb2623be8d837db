# Bug 172: a voter that had copied only part of the log hid the loss of its disk

## How it showed
In simulated time, one voter of three fell 2 s behind. A second lost its disk and began to copy the leader's log, and the leader lost its disk before that was done. All three then served without those 2 s of commits, and told no one.
That breaks D3 in [the list](verdicts.md).

## Cause
The fix of [bug 138](bug-138-retired-anchors-with-no-record.md) counted only logs with no entry as empty. After its first batch the second voter looked sound, so one disk seemed lost. It then lowered its floor to the longest log that was left.

## Fix
A voter that rejoins a ledger in use with an empty log marks that log as cut back, on its disk. The mark is removed when the log reaches its floor, and until then the voter counts as empty.
So the anchors wait for `anchors recover`, which says that commits may be lost.
The voter neither answers nor gives a digest of its state until the removal of the mark is synced, so the next disk may be emptied as soon as it serves.

## Test
- `a_voter_that_has_copied_only_part_of_the_log_does_not_serve_when_a_second_disk_is_lost`
- `a_second_disk_may_be_lost_as_soon_as_the_anchor_that_lost_the_first_serves`

## Cost
[Bug 145](bug-145-two-lost-disks-need-an-operator.md) now also covers a second disk that is lost while the first is being filled. An anchor that has lost its disk serves one sync later. No format has changed.

## Independent check
It found no fault. In clusters of two to five, one disk was emptied, and that anchor, another or all of them restarted three times while it was filled, with and without snapshots and `--trust-disk`.
None of 300 seeds lost a commit or needed an operator, and the search remains as `one_lost_disk_needs_no_operator_whoever_restarts_while_it_is_filled`. The scripts of bugs 3 to 6 and 23 to 25 hold, the test of bug 7 passes, and so did seeds 5000 to 5299 of the whole-system simulation.
