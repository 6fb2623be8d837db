# Bug 133: returning voters serve beside a recovered learner whose clock is slow

This is open.

## How it showed
An independent check repeated the case of [bug 91](bug-91-returning-voters-split-the-ledger.md) in simulated time, with the learner's clock 10 s slow. The recovery was
ordered about 2 s after the voters died. When they returned, they served their old ledger beside the recovered one.

## Cause
The order is dated by the learner's clock, so the voters' last commands look later than it. In doubt they keep their disks, as [bug 93](bug-93-wrong-clock-in-a-recovery.md) requires,
and a side with a quorum goes on serving. It takes clocks that differ by more than the time between the voters' last command and the order.

## What was tried
No fix was made. Both ledgers are kept, and the operator [chooses one](../docs/runbooks.md#the-ledger-has-split). Voters that start could wait for that choice when they meet a rival,
but then one recovered anchor could keep a quorum from serving.

## Test
`voters_that_return_do_not_serve_beside_a_recovered_learner_whose_clock_is_slow` is expected to fail.
