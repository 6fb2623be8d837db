# Bug 138: retired anchors that had no record of their successors formed a second cluster

This is fixed for both cases that showed it. It stays open if the erased anchors' secrets folders are put back to just the time of the old disk.

## How it showed
Three voters had been replaced. One still had its disk from before that, the data folders of the other two had been erased, and all three were started again. In two cases they served from the old disk,
beside the real cluster. A gateway or command that was given their addresses then saw erased replies and revoked keys as they were, and its writes never reached the real cluster.

- The three had died together, a learner had been recovered, and no learner that the old log names answered any more.
- The two erased voters had lost `membership.json`, because their secrets folders had been restored from earlier copies, or could not be written.

Retired anchors should do that only if most of them are restored from full copies. This breaks O2, R13, D3 and D7 in [the list](../docs/verdicts.md).

## Cause
The fix of [bug 23](bug-23-retired-anchors-form-a-second-cluster.md) needs a witness of the later membership: that file, or a learner. When there was no witness, the voters concluded that there was no later membership.

## Fix
A cluster leaves its voters behind in only two ways: most of them store the next membership, or a learner is recovered. So when most voters are empty, they now take up a log only if both are ruled out (`membership/witnesses.rs`).

- Most voters must not be both empty and without a current record. A record is current if no other member has started with a later one. Otherwise they wait for `anchors recover`, and say so.
- Every learner that the log lists must answer, and a later membership in a learner's record now counts as it does in a voter's.

Neither applies to a ledger that an operator has just founded or recovered and that has yet to take a command, since its voters are expected to be empty.

## What is left
Call the voters A, B and C, and take two runs that are alike until A loses power under the membership M.

1. In the first run, B and C lose their data folders, and all three start again. They must serve, because a member that loses its disk returns by itself (D4), and A has the latest log.
2. In the second run, the three are replaced. The data folders of B and C are erased, their secrets folders are restored from copies that were made under M, and all three start again.

Every file of the three is the same in both runs. None of those files names a successor, and the successors may be out of reach, so the three also receive the same messages. Any rule therefore serves in both runs or in
neither. A folder that could not be written since M has the same effect as one that is restored. If A was cut off and never restarted, so has an earlier record, since in a live cluster the records lag the log by a moment.

Waiting for `anchors recover` whenever most voters are empty would close this, and would break D4 at every loss of two disks. That needs no mistake by an operator, whereas the second run needs a retired machine to be
restored in part and started, so the first run is served.

The same argument holds if at most half of the voters are empty, and a learner that was recovered is out of reach: that looks like any restart beside a dead anchor. `anchors recover` warns of it ([bug 91](bug-91-returning-voters-split-the-ledger.md)).
And an old disk that holds a founding or a recovery which never took a command is taken for an operator's order that has just been given, so erased voters may still carry that order out. No test shows this.

`draftmesh secrets rotate --revoke-old` makes the other nodes refuse retired anchors.

## Test
- `erased_voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down`
- `erased_retired_anchors_do_not_serve_although_their_record_of_the_membership_is_lost`
- `erased_retired_anchors_do_not_serve_with_records_from_before_the_old_disks_last_membership`
- `two_members_that_lose_their_disks_and_their_records_serve_after_a_forced_recovery` and `two_voters_that_lose_their_disks_wait_for_a_learner_and_then_serve_by_themselves` show the ways back for live members.

`erased_retired_anchors_do_not_serve_with_records_that_were_restored_to_match_the_old_disk` is expected to fail.

`two_empty_disks_wait_for_the_third_and_take_its_log` now has its anchors record their membership, as servers do. Its steps and limits are as they were.

## Cost
If most voters lose their disks at once, service now waits while any learner is down, until that one is started or a recovery is forced. If they lose `membership.json` too, or their secrets folders have always been
read-only, it waits for `anchors recover`. An anchor's status has one more reason to wait.

## Independent check
None yet.
