# Bug 138: retired anchors that had no record of their successors formed a second cluster

This is fixed wherever most voters have been erased. It stays open where at most half of them have been erased.

## How it showed
Three voters had been replaced. One still had its disk from before that, the data folders of the other two had been erased, and all three were started again. In two cases they served from the old disk,
beside the real cluster. A gateway or command that was given their addresses then saw erased replies and revoked keys as they were, and its writes never reached the real cluster.

- The three had died together, a learner had been recovered, and no learner that the old log names answered any more.
- The two erased voters had lost `membership.json`, because their secrets folders had been restored from earlier copies, or could not be written.

Retired anchors should do that only if most of them are restored from full copies. This breaks O2, R13, D3 and D7 in [the list](verdicts.md).

## Cause
The fix of [bug 23](bug-23-retired-anchors-form-a-second-cluster.md) needs a witness of the later membership: that file, or a learner. When there was no witness, the voters concluded that there was no later membership.

## Fix
If the empty members could have committed an entry by themselves, they take up no log until an operator forces a recovery (`membership/witnesses.rs`). They could if they are most of the voters, or half of four or more. The count is made both
with and without a member that is about to vote, since the next membership is committed by its own quorum. They first ask every learner, which may know of a later ledger.
One of two voters counts as enough if a learner that used to vote answers and is empty too, since that learner may have had its vote back.

Voters are expected to be empty just after a founding or a recovery. So the rule does not apply until some member has served that ledger, or the anchor that took the order to recover has restarted.

That exception left two ways to a second cluster, if no one had a record. The old disk could be from before the ledger's first command. Or the source of a recovery could have been cut off ever since it took the order, while the others were
recovered without it, replaced and erased. So `anchors found` and `anchors recover` now *enlist* each anchor that they find empty, and the exception covers only those. An anchor forgets that when it restarts, as it must before it can be erased.
Both commands enlist it again for as long as they wait, so a crash in the middle of either needs nothing more than the command.

## What is left
In each case the retired anchors have the same files, and get the same messages, as live ones that must serve. Their successors may be out of reach, so any rule serves in both runs or in neither.

| the retired anchors | what that looks like |
|---|---|
| One is restored from a copy that was made while only two voted. The other of those two is erased, and has no later record. The third is off, or has a copy of the same time. | An anchor gets a new machine while the third is dead (A10 and D4). |
| All the voters died together, at most half are erased, and the learner that was recovered is out of reach. `anchors recover` warns of it ([bug 91](bug-91-returning-voters-split-the-ledger.md)). | A restart beside a dead learner (A10). |

`draftmesh secrets rotate --revoke-old` makes the other nodes refuse retired anchors.

## Test
- `erased_voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down`
- `erased_retired_anchors_do_not_serve_although_their_record_of_the_membership_is_lost`
- `erased_retired_anchors_do_not_serve_with_records_from_before_the_old_disks_last_membership`
- `erased_retired_anchors_do_not_serve_with_records_that_were_restored_to_match_the_old_disk`
- `erased_anchors_do_not_serve_from_a_disk_on_which_one_of_them_was_only_about_to_vote`
- `erased_retired_anchors_do_not_carry_out_a_recovery_that_an_old_disk_holds`
- `erased_anchors_that_have_served_do_not_carry_out_a_founding_that_an_old_disk_holds`
- `erased_anchors_with_no_record_do_not_carry_out_a_founding_that_an_old_disk_holds`, which used to be expected to fail
- `erased_retired_anchors_do_not_carry_out_a_recovery_whose_source_has_been_cut_off_ever_since`
- `erased_retired_anchors_do_not_serve_from_a_copy_that_was_made_while_two_voted`, which used to be expected to fail
- `empty_survivors_that_restart_during_a_recovery_carry_it_out_when_it_is_ordered_again`
- `founders_that_all_restart_with_one_log_ask_for_the_founding_again_and_then_serve`
- `two_voters_that_lose_their_disks_do_not_serve_from_the_log_of_a_third_that_was_behind`

These are expected to fail, one for each row above:

- `two_retired_anchors_do_not_serve_from_a_copy_of_two_voters_while_the_third_stays_off`
- `voters_that_died_together_do_not_serve_while_the_recovered_learner_is_down_if_one_is_erased`

## Cost
If most voters lose their disks at once, service waits for `anchors recover`. That is [bug 145](bug-145-two-lost-disks-need-an-operator.md), which also lists the tests that changed.
So it does if one of two voters loses its disk while an anchor that has lost its vote is empty.
If the source of a recovery restarts while most survivors are still empty, the command must be repeated. An anchor's status has one more reason to wait.
So must `anchors found` or `anchors recover`, if the command has ended and most voters restart while they are still empty. The link has one more request, and a replica's report one more field.

## Independent check
The first fix let empty voters serve if their records were current and every learner answered. It argued that records which were restored to match the old disk cannot be told from those of live members that have lost two disks,
and that D4 makes those serve. The first half holds. The second does not: the runbook has always said that two lost disks are more than the promises cover, and D3 tells them to wait for the latest log.

The check found that they do not wait. With one anchor cut off for 2 s and the other two emptied, all three served without those 2 s of commits, and told no one. It also got a second history from a disk on which two
voted and the third was about to, and from one that held an old recovery or founding. So it replaced the first fix with the present rule.

The first fix had made `two_empty_disks_wait_for_the_third_and_take_its_log` keep records, which hid that the test's own case now needed an operator. The 100 ms that it added to `retire_founders` only let anchor 0 write its record, and loosen nothing.
The scripts of bugs 23 to 25 hold. So does that of bug 23 with the secrets folders restored, and real anchors that had lost two disks waited and then served on order.

A second check attacked the present rule with seeded searches in simulated time: foundings of two to five anchors, pilots that grow, replacements, and recoveries on a majority, amid crashes, partitions and slow disks, with and without
`--trust-disk`. Each run lost at most one disk, let it catch up, and then lost at most one more. The only runs that waited for an operator had lost a disk before the third founder had an entry, which the first fix often survived.
That is now part of [bug 145](bug-145-two-lost-disks-need-an-operator.md). The check also found bugs [147](bug-147-interrupted-founding-needs-an-operator.md) and [172](bug-172-partial-copy-hides-a-lost-disk.md), which both fixes had.

A third check read the enlisting of empty anchors, and found no way to a second cluster without a new order from an operator. With it, the simulation's random faults, its replay in another process, the model checks and the tests of
real servers passed. That check made no seeded search of its own.

A fourth saw the tests of the old founding and of the cut-off source fail without the enlisting. It ran the searches of faults, recoveries, removals, changes of members and restored pilots with 250 new seeds each.
They lost nothing, and found only [bug 274](bug-274-restarts-while-a-recovery-waits.md), which does not depend on the enlisting.

A fifth found that the test of the first row did not match its argument: its third anchor was not dead, but answered with an empty disk. That is two lost disks, so the check added the rule for two voters, and gave the row a test in which the third stays off.
In the rows as they now stand, the only sign of doubt is an empty voter beside a silent learner. Waiting then would stop every live cluster that replaces one disk while one anchor is dead, which A10 and D4 promise.

A sixth saw the test of two voters fail without that rule, and looked for clusters that it makes wait. It found none in 32 simulated runs: an empty learner while both voters restart, an empty voter beside a learner that returns,
and recoveries with one or two empty anchors. It added `a_recovery_on_two_voters_of_which_one_must_copy_completes_beside_an_empty_learner`. The wait under Cost needs two empty disks at once, which is bug 145.

## Gateways and commands that know better
The argument above is about the retired anchors. A gateway or a command on a present server has more evidence: its folder records a later membership, and a gateway's also records later writes.
Gateways and the commands for keys already refused such anchors by that. `anchors`, `model` and `secrets rotate` did not, and would confirm a drain or a removal that the real cluster never heard of.
They now refuse an anchor in `--anchors` that serves an earlier membership of the folder's ledger. `recover` and `choose` are exempt, since they exist to accept an old copy.

What stands is a gateway or a command whose folder is as old as those anchors. It has the same files and gets the same answers as before the retirement.
The test is `no_command_gives_an_order_to_anchors_whose_members_have_been_replaced_since`.
