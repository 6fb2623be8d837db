# Bug 93: a wrong clock made anchors give up what they had committed after a recovery's order

## How it showed
An independent check of [bug 3](bug-03-returning-anchor.md)'s fix recovered one anchor alone in simulated time, while the other two went on
committing. If their clocks were slow, or the source's was fast, and the clocks had been put right when the sides met, both anchors discarded those commits.

## Cause
Only clocks can tell a command from before the order from one after it. A replica read the machine's clock once, at its start, so it
kept an error for its whole run, however soon the machine was put right. And it allowed only for a difference that remained when the sides met.

## Fix
- A replica follows the machine's clock. When that jumps forward, the recorded time of the last command moves with it.
- A command is dated by the fastest clock that the replica knows of: its own, its own before it was set back, or that of any anchor that answered its surveys.
- The recorded time of the last command never moves back, except under a clock that was plainly never set.
- An order whose time lies in the future of the anchor that reports it gives up nothing yet.

## What is still open
A clock can go wrong after the anchors last compared theirs, and be right again before they meet. If the source's clock was fast at the order, commits
that the missing anchors made within that much time after the order are still given up, provided that they made none later. So are those of a missing anchor that started with a
slow clock, heard no better one, and was put right while it was stopped. Both need a quorum of the missing anchors to serve after the order, which the command tells the operator to rule out.

Every disk and clock then reads as if the commits had come before the order, so no rule can tell the two apart. The only full cure is never to discard a
command beyond a fork. Then every recovery that loses something would need an operator to empty each anchor that returns.

## Test
`replication/tests/scenarios/clocks.rs`. The open part is `a_sources_clock_that_is_fast_only_while_the_sides_are_apart_loses_no_commit`, which is expected to fail.

## Cost
Where clocks have differed, an anchor whose last command came less than that difference before the order reports a split, and waits for the operator.
After a clock has been fast, that holds across restarts, until the time that it showed has come.

## Independent check
A commit that had been dated rightly was still given up if its anchors then ran once with slow clocks, because the next command overwrote its date. That is mended, and is tested by
`a_later_run_with_a_slow_clock_loses_no_commit_that_was_dated_rightly`. Before that change, 100 seeds of random recoveries among clocks that differed by 3 s or an hour lost nothing.
