# Bug 23: retired anchors, most of them erased, formed a second cluster

## How it showed
An independent check removed anchor 0 while it was dead, replaced anchors 1 and 2, and erased their data folders. When the three old
machines booted, they served from anchor 0's ledger, and gave out a reply that the real cluster had erased.

## Cause
A voter with an empty disk took the newest log that the other voters had. That was meant for when two disks have been lost, and nothing
outside the data folder told the two cases apart.

## Fix
While an anchor serves, it keeps the id of the latest committed membership in `membership.json` in its secrets folder. It names that
membership in its reports. No voter resumes while it, or a voter that it hears, has served under a later membership than the newest log holds.

A mark made at the removal would have missed an anchor that is removed while dead. This record does not, because the cluster can move on from
a list of voters only once most of them have stored the next list. Asking for `anchors recover` whenever most voters are empty would
have worked too, but two members that lose their disks would then no longer return by themselves.

If all the voters died together and a learner was recovered, none of them has such a record. So when most voters are empty, they also ask the
learners that the old log names, and are told that they have been removed.

Two cases were left. One is that the secrets folders of the erased voters are restored from earlier copies too, or could not be written. The
other is that all the voters died together, and none of those learners answers any more. Both are [bug 138](bug-138-retired-anchors-with-no-record.md).

## Test
`erased_retired_anchors_do_not_serve_from_the_disk_of_one_that_was_removed_while_dead`,
`erased_voters_that_died_together_do_not_serve_beside_the_learner_that_was_recovered`, and
`two_members_that_lose_their_disks_still_take_the_log_of_a_third_that_is_up_to_date` for what was to go on working. The fix of bug 138 has since given that up ([bug 145](bug-145-two-lost-disks-need-an-operator.md)).

## Cost
The secrets folder has one more file, and a report one more field. If every surviving copy of the ledger is from before the last change of
membership, service now waits for `anchors recover`, where it used to go back in time silently.

## Independent check
Reading found no further way for erased anchors to serve. Voters that died together and were *not* erased did serve beside a recovered learner: see [bug 91](bug-91-returning-voters-split-the-ledger.md).
