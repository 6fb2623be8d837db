# Bug 350: after a suspension or a corrected clock, the anchors that a recovery left out did not rejoin

This came with the dating of orders for [bug 93](bug-93-wrong-clock-in-a-recovery.md), and was never released.

## How it showed
An independent check forced an ordinary recovery in simulated time. One anchor fell behind, the other two died, and they returned after the order. Every clock was right at the order.
The two reported a split and waited for the operator, and the source served with no standby, if any of these had happened:

- The source's machine had been suspended, at any time since that anchor started.
- The source had booted with a slow clock, which was then put right.
- Another anchor's clock had been slow when the source started, and had since been put right.
- The source's fast clock, or another survivor's slow one, was put right after the missing anchors had died.

Before orders were dated in that way, the two rejoined by themselves.

## Cause
The source took every jump forward for a clock that had become fast, and dated its order earlier by that much. And it measured the difference between the clocks only in a survey, which an anchor with a leader does not make.
So an hour's difference stood for as long as the anchor ran. Nor was it lowered while any voter was missing.

## Fix
A jump no longer dates an order. Only a measured difference does. After a jump, and for as long as its clock is ahead of another's, an anchor asks the voters for the time once a second (`membership/skew.rs`).
The difference is kept for each anchor, so that anchor's next answer replaces it. It also shrinks when the anchor sees its own clock set back.

## Test
`replication/tests/scenarios/corrected_clocks.rs` has five tests for the cases above, and each fails without its part of the fix. Real anchors whose clocks jumped by ten minutes, before or after two of them died, also rejoined.

## Cost
A clock that wrongly jumps forward while its anchor is cut off can mislead a recovery again, which is part of bug 93. That needs a quorum of the missing anchors to serve after the order, while the cases above need no mistake by anyone.
While clocks differ by over 100 ms, the faster anchors send one more request a second to each voter.

A difference stands if the source cannot see it end. That is so if a slow anchor is put right only after it has died, or if the source's fast clock is put right while the source is stopped and the others are dead.
Anchors that hold a command beyond the fork, from within that difference before the order, then keep their disks and wait for the operator, although they rejoined before orders were dated.
The source cannot tell these cases from those of bug 93, in which the difference still holds at the order.

## Independent check
It ran in simulated time. Two tests fail without the comparison each second, and one without the allowance for a clock that is set back.
Steady skews of 50 to 600 ms needed no operator. The two cases under Cost did, and lost nothing. Searches of recoveries on fresh seeds, some with clocks that jumped at random, found no lost commit.

A steady skew of an hour cost each faster anchor one write, and a start on slow disks took 613 ms instead of 533. Answers that were held up cost at most a write a second.
The comparisons ended once the slow anchor had died and lost its vote. A lone voter keeps the old difference until it has another voter to ask, and sends nothing meanwhile.

The test of the dating now gives the source 1.5 s to hear the others after its jump, so it asks less than it did. The case that it dropped is still tested, as the open part of bug 93,
and the test still fails without the dating or without the comparisons. That open part also takes in a jump in the last second before the source is cut off, which its description had left out.
