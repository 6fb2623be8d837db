# Bug 138: retired anchors that have no record of their successors still form a second cluster

This is open.

## How it showed
Three voters have been replaced. One still has its disk from before that, the data folders of the other two have been erased, and all three are started again. In two cases they serve from the old disk,
beside the real cluster. A gateway or command that is given their addresses then sees erased replies and revoked keys as they were, and its writes never reach the real cluster.

- The three died together, a learner was recovered, and no learner that the old log names answers any more.
- The two erased voters have lost `membership.json`, because their secrets folders were restored from earlier copies, or could not be written.

Retired anchors should do that only if most of them are restored from full copies. This breaks O2, R13, D3 and D7 in [the list](../docs/verdicts.md).

## Cause
The fix of [bug 23](bug-23-retired-anchors-form-a-second-cluster.md) needs a witness of the later membership: that file, or a learner. Without one, the three look just like a live cluster that has lost two disks.

## What was tried
No change has been tried. Waiting for `anchors recover` whenever most voters are empty would cure both cases. Two members that lose their disks would then no longer return by themselves, which breaks D4.
Waiting for every learner would cure the first case, and break D4 only when a learner is down too.

`draftmesh secrets rotate --revoke-old` makes the other nodes refuse retired anchors.

## Test
Both are expected to fail:
- `erased_voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down`
- `erased_retired_anchors_do_not_serve_although_their_record_of_the_membership_is_lost`
