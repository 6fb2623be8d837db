# Bug 3: an anchor that had missed a forced recovery returned, and the two that served erased their disks

## How it showed
An independent check forced a recovery on anchor 0 alone, which then died. Anchors 1 and 2 returned, were recovered in their turn, and
served. When anchor 0 came back, both emptied their disks and took its ledger. All five replies that they had committed were lost.

## Cause
The higher generation won, and a generation was a count of recoveries with a random low half. It said nothing about who held committed
data. Bugs [4](bug-04-failed-recovery.md), [5](bug-05-interrupted-recovery.md) and [6](bug-06-restored-pilot.md) have the same root.

## Fix
One function, `LogSummary::yields_to` in `replication/src/lineage.rs`, now decides which of two logs gives way, for a starting anchor, a
running one and the operator's command alike. A log carries every fork on its way from the founding: the last entry that the recovery
kept, when it was ordered, and whether it is known to be completed. It also records when it was last given a command.

| this log | the other | outcome |
|---|---|---|
| has no completed fork that the other lacks | neither has that one | the newer log wins; a pending fork counts only for the entries that it kept |
| has none either | has one, which kept all of this log | this one follows, and keeps its entries |
| has none, and no command since the order | has one | this one drops its entries beyond the fork, and follows |
| has none, but a command since the order | has one | both are kept |
| has one | has another | both are kept |

Where both are kept, the anchors say `the ledger has split` and how to choose, and `recover` refuses to choose. An anchor does not start
to serve if half of the voters that it must ask are on the other side. A gateway whose side says so goes over to the side that serves.

Two anchors that cannot reach each other can tell "before the order" from "after" only by clocks. A command counts as earlier only if it
does so both by the clocks' readings and after allowing for the difference between them. A clock that was set back since the command,
or that had not been set then, makes the anchor keep its disk. [Bug 93](bug-93-wrong-clock-in-a-recovery.md) deals with clocks that are put right
before the anchors meet.

A log whose snapshot lies beyond the fork cannot be cut back. Its files are now set aside, and only when there is a leader to copy
from. They are deleted once the new log has passed the fork, which keeps the promise on erased text, and are taken back if there is no
leader for 5 s before then.

The new seeded search found two more faults. An anchor applied uncommitted entries after two failed recoveries in a row, though it did
not serve them. And a sole voter that lost power could wait for ever for an entry that it had sent to a learner and never synced.

## Test
In `replication/tests/scenarios/branches.rs`: `two_sides_that_were_recovered_apart_keep_their_disks_until_the_operator_chooses`,
`a_recovery_does_not_give_up_what_the_missing_anchors_commit_after_its_order`,
`a_recovery_does_not_choose_between_two_sides_that_have_both_committed` and
`anchors_that_must_copy_the_ledger_afresh_keep_their_own_until_they_have`. The gateway has
`when_the_ledger_has_split_the_side_that_serves_is_followed`.

`random_recoveries.rs` orders recoveries amid crashes, partitions and slow disks, and kills their sources. A third of the simulation's
seeds, apart from those with a lasting fault, now end with a recovery that may fail or be interrupted, and an anchor that returns late.

## Cost
- The log's format is 6. A data folder of format 5 is refused, with both numbers, and is not erased. Replicas' messages changed too.
- A split needs an operator. An anchor cannot always know that its last commands were never committed, so it may report a split
  in which nothing is at stake.
- The log's header is written with a commit up to ten times a second, for the time of the last command. That adds no sync.

## Independent check
Wrong clocks lost commits ([bug 93](bug-93-wrong-clock-in-a-recovery.md)), and so did a recovery while a log was set aside
([bug 94](bug-94-recovery-overlooks-a-log-set-aside.md)). A real leader that was stopped under load throughout a recovery rejoined without a split.
