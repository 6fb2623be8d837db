# Bug 274: voters that had to copy the ledger afresh kept restarting, and no recovery could be ordered

## How it showed
The search of [bug 93](bug-93-wrong-clock-in-a-recovery.md) begins with a recovery whose source has a fast clock, and then orders more recoveries amid faults. In 3 of 250 new seeds, with four or five anchors, the restarts did not end
with the faults. Two voters each restarted twice about every 5 s, for all of the 30 s that were watched. No anchor served, and the voters asked for `anchors recover`. Every acknowledged command was still on some disk.
That command was then refused at each of 120 tries over 20 s, because a voter had set its log aside, so the outage did not end.

## Cause
All three seeds had the same history, which needs no wrong clock. One anchor had been recovered alone, and a second recovery then made two others its voters. Their snapshots lay beyond the first fork, so each had to set its log aside
and copy the ledger from the start. A voter did that as soon as all the voters answered, on the assumption that they would then elect a leader.

But a voter whose log is set aside is empty, and [voters that are mostly empty](bug-145-two-lost-disks-need-an-operator.md) wait for the operator. After 5 s without a leader each took its log back, saw that all the voters answered,
and set it aside again. `anchors recover` [refuses while a log is set aside](bug-94-recovery-overlooks-a-log-set-aside.md), which was nearly always.

A new order did not help either. Empty voters carry one out only if the command has [enlisted](bug-138-retired-anchors-with-no-record.md) them, and the command refused before it did that.

## Fix
Unless the other branch serves already, a voter sets its log aside only if its survey would admit it with an empty log (`membership/survey.rs`). It also counts as empty every voter with a lower id that has yet to move to that branch.
So only as many voters as an election needs are empty at once, and the rest copy once those serve, or [once those have let their turn pass](bug-328-recovery-waits-for-a-voter-that-cannot-copy.md). If the survey would wait for the operator anyway, the voter keeps its log in place, and the command is accepted.

The rules for admission, and for which log yields to which, are unchanged. A log is set aside in fewer cases than before, and in no new one.

## Test
- `a_recovery_completes_although_most_of_its_voters_must_copy_the_ledger_afresh`, with three and five anchors, and with a source that has restarted since the order and one that has not.
- `a_voter_keeps_its_log_in_place_while_the_others_wait_for_the_operator`
- `voters_do_not_keep_restarting_while_a_failed_recovery_waits_for_the_operator` replays the three seeds.

All three fail without the fix. Two new searches end by doing what the anchors ask of the operator, after which every anchor must commit:
`after_a_wrong_clock_and_any_faults_the_operator_can_bring_every_anchor_back` and `the_operator_can_bring_back_voters_that_must_copy_the_ledger_after_any_faults`.

The first of those and the other two searches in `random_recoveries.rs` each ran 400 new seeds, before the fix and after it. Before it, one seed showed this bug. After it, none lost a command or failed to resume.
The second new search failed 19 of 200 new seeds without the fix. With it, those and 200 more passed. This was all in simulated time.

## Cost
If most voters must copy the ledger, they do so in two turns. Until the second ends, the cluster serves with no voter to spare.

## Independent check
It **found two ways in which the recovery still did not complete**, and both are fixed: [bug 328](bug-328-recovery-waits-for-a-voter-that-cannot-copy.md), which this fix had caused, and [bug 329](bug-329-waiting-voter-interrupts-a-copy.md). It found no lost commit and no split.

- With the old rule put back, the second search failed 5 of 100 new seeds. One of those failed at the operator's step, and was traced. It was this bug, whose restarts fell outside the 2 s that the search watches.
- Four servers ran the case as real processes, with the fourth down. The voters copied in two turns, and all three served 2.5 s after the order. A key that the source had added alone worked on each. With the old rule both voters took their logs back twice, and served only by chance, after 14 s.
- Another search used two to six anchors, recorded memberships, trusted, emptied and rolled-back disks, links that were cut one way, pauses and restarts. It passed 120 seeds, with an early form of the fix of bug 328.
- With both new fixes, the four searches that order recoveries passed 265 seeds in all, beyond their usual ones. A later check ran those fixes together as real processes: see bug 329.
