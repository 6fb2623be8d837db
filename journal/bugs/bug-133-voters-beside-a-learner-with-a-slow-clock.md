# Bug 133: returning voters served beside a recovered learner whose clock was slow

## How it showed
An independent check repeated the case of [bug 91](bug-91-returning-voters-split-the-ledger.md) in simulated time, with the learner's clock 10 s slow. The recovery was
ordered about 2 s after the voters died. When they returned, they served their old ledger beside the recovered one.

## Cause
The order is dated by the learner's clock, so the voters' last commands look later than it. In doubt they keep their disks, as [bug 93](bug-93-wrong-clock-in-a-recovery.md) requires,
and a side with a quorum goes on serving. It takes clocks that differ by more than the time between the voters' last command and the order.

## Fix
An anchor that starts does not take part while it can hear a rival from a later recovery that serves, unless its own side serves too. It keeps its disk, and asks the operator to
choose. This needs no clock. Gateways prefer the later recovery anyway, so clients lose nothing by the wait.

A rival counts for 10 s after it was last seen to serve, so that a lost answer does not let two sides serve. One that does not serve yet is given 3 s to begin, in case both sides are starting together.
After that the side with a quorum serves, as [bug 3](bug-03-returning-anchor.md) requires. So do voters that return out of the recovered anchor's reach, as the command warns.

## Test
`voters_that_return_do_not_serve_beside_a_recovered_learner_whose_clock_is_slow` now also covers a recovered voter, trusted disks and a short partition. The three tests after it in
`replication/tests/scenarios/clocks.rs` cover the operator's choice, sides that start together, and a side that still serves.

## Cost
In a split, the earlier side takes up to 3 s longer to start. If it stops while the later side serves, it stays down until the operator chooses, or that side has not served for 10 s.

## Independent check
Two of the tests fail with the fix switched off. In 150 seeds of random recoveries among three to five anchors, with clocks up to an hour apart, nothing was lost that an operator had not given up,
and the restarts ended with the faults. One seed ended in a split in which neither side served, and the anchors asked the operator to choose. In every seed all anchors served once any split was settled.
The scripts of bugs 3 to 6 hold, and that of bug 4 also holds with a paused voter.
