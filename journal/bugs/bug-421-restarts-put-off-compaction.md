# Bug 421: an anchor that kept restarting never compacted its log

## How it showed
In the case of [bug 75](bug-75-long-pause-after-forced-recovery.md#a-later-breach), the anchors lost power about every 50 s. Each forced recovery took longer than the last, from 0.85 to 2.36 s, and after four no anchor had taken a snapshot.

Erased text leaves a disk only with a snapshot. In simulated time, anchors that restarted often enough kept it for as long as the restarts went on, although they served in between.

## Cause
A run takes its first snapshot after 30 to 120 s, and each start began that wait afresh. If no run lasted 30 s, only the limits on the log's size could cause one.

## Fix
The log's header counts the time for which the anchor has served during such first waits (`compaction.rs`). A first wait ends once that count passes it, so restarts no longer prolong it. The count is written with the commands, and needs no sync of its own.
A run whose predecessor had finished its first wait behaves as before.

An anchor ends a wait early only while it serves, so that the snapshot includes what it has missed. It first clears the count on its disk. Otherwise a snapshot that fails, as on a full disk, would end each later run as soon as it served.
The count grows once a second, so runs that serve for less may not add to it.

## Test
`erased_text_leaves_the_disks_of_anchors_that_keep_restarting` and `forced_recoveries_in_a_row_do_not_have_ever_more_commands_to_apply` both fail without the fix.

The case of bug 75 was run again with real processes, on a machine with three times as much work as cores. Every anchor took a snapshot before the third loss of power, and the four commands took 1.57, 1.90, 1.40 and 1.93 s.
The case still failed, at the first loss, which this fix cannot affect.

## Cost
The disk format has changed. After several restarts, an anchor may compact its log as soon as it serves, and not 30 s later at the earliest. An anchor that is away at that moment needs a snapshot,
which is one of the conditions of [bug 370](bug-370-leader-with-no-history-is-copied.md).

## Independent check
It found that the count did not reach the disk while the clock was behind an earlier run's, which is [bug 477](bug-477-clock-set-back-puts-off-compaction.md).

A search with 24 seeds ended 30 short runs in each, with restarts, disks that failed as if full, and forced recoveries, and half of them trusted the disk. No acknowledged command was lost, and the erased text left every file, those of the history included.
By reading, nothing is counted while a recovery is pending. If a snapshot fails just after a whole first wait, the next run may try again early, but the one after it waits in full.

An early snapshot can come before the run's first agreement, and then no history is stored with it. So the second of the cases that bug 370 leaves no longer needs 30 s without an agreement.
