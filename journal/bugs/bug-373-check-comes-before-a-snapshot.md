# Bug 373: a check that had its turn could still leave a snapshot with nothing to replay from

## How it showed
The independent check of [bug 338](bug-338-check-overtakes-a-slow-snapshot.md) damaged a replica's stored snapshot, and checked its state after the next snapshot had been taken, but before its storing had begun.
As in that bug, no later check confirmed the sound state. It was shown on one replica, and not in a cluster.

## Cause
Only a check that had waited in vain worked on a copy of the baseline. But a snapshot is taken before it asks for its turn, so a check that has the turn can also pass it.
By reading, a check that is given up does the same harm: it yields its turn while its replay still has the baseline.

## Fix
Every check works on a copy. Only a snapshot moves the baseline.

## Test
`so_is_one_whose_check_came_between_the_taking_of_a_snapshot_and_its_storing` fails without the fix.

## Cost
Each check replays all the commands since the last snapshot, where a second check used to begin at the first. No format has changed.

## Independent check
The test fails with the fix switched off. So does the new `checks_and_snapshots_in_any_order_confirm_a_sound_state_and_find_a_damaged_one`, which tries all 243 orders of five steps, each a command, a check or half of a snapshot,
on a replica whose stored snapshot is damaged. With the fix, every check confirms the sound state, and finds damage that is then done to it. Nothing was tried in a cluster, or with a check that is given up.

Reading showed one more cost. A check no longer replaces a baseline that has gone bad, so until the next snapshot every check decodes the stored one.
