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
- An order is dated by the slowest clock that its source knows of. The log's header records how far the source's clock was ahead of each other one. That is measured in every survey, and once a second after a jump or while the clock is ahead. An anchor that does not answer keeps its last value until every voter does.
- An order whose time lies in the future of the anchor that reports it gives up nothing yet.
- Whatever the clocks say, no command beyond a fork is dropped before the disk has [a copy of the log](bug-137-restored-pilot-gives-up-its-commits.md#fix), which an operator can put back.

## What is still open
A clock can go wrong while its anchor is stopped or cut off, or in the second before that, or drift without a jump, and be right again before the anchors next compare theirs. If the source's clock was fast in that way at the order, commits
that the missing anchors made within that much time after the order are still given up, provided that they made none later. So are those of a missing anchor that started with a
slow clock, heard no better one, and was put right while it was stopped. Both need a quorum of the missing anchors to serve after the order, which the command tells the operator to rule out.

They are then in the copy alone, and are lost if no operator saves it within 7.5 minutes of serving.

A source that is cut off does see its clock jump, but cannot tell a wrong jump from the end of a suspension, or from a slow clock that is put right. Dating the order by the time before the jump was tried.
It kept anchors out after ordinary recoveries ([bug 350](bug-350-corrected-clock-keeps-anchors-out.md)), and was taken out.

How far a clock was set back is not kept across restarts, for the same reason. Most such steps put a fast clock right, and the record would then date every later command too late, so that the anchor would wait after a recovery.
It would help only if the step was wrong, and the anchor restarted, heard no better clock, served after an order, and was put right while it was stopped.

## Why no fix keeps every promise
Take two histories. In the first, every clock is right, and the missing anchors confirm a reply and die before the order. In the second, they confirm it after the order, and the source's clock is fast
from one stop of that anchor to the next, while it is cut off. When the sides meet, every disk and every clock reads the same in both. So a returning anchor does the same in both, and it has three choices.

| it | which breaks | in |
|---|---|---|
| rejoins, and deletes its old ledger in time | nothing confirmed is lost (O3 in [the list](verdicts.md)) | the second history |
| rejoins, and keeps its old ledger until the operator deletes it | erased text leaves a running anchor's files (P6) | both |
| keeps its disk, and waits for the operator | P6, and that [it rejoins by itself](../../docs/runbooks.md#a-voter-is-awaited-and-will-not-come) | both |

The last two would not keep O3 either, since clients read from one side only. They would give the operator more time to choose which side's clients lose.

The third was built, as narrowly as it can be: an anchor waited only if it had a client's command beyond the fork, and the missing anchors had a quorum. The commits of this bug then stayed on their disks.
But two scenarios with right clocks failed, `anchors_that_must_copy_the_ledger_afresh_keep_their_own_until_they_have` and the test of [bug 142](bug-142-cut-back-voters-resume-the-old-branch.md). In the first, the recovered
anchor was left to serve with no standby, beside two that would not rejoin. That would follow any recovery on a minority that loses a request, although the operator had agreed to that loss and had done nothing wrong.
So the change was taken out. [A restored pilot](bug-137-restored-pilot-gives-up-its-commits.md) does wait, because it can tell that it served clients apart from the others.

## Test
`replication/tests/scenarios/clocks.rs`, `an_operator_can_bring_back_the_commits_that_a_wrong_clock_dated_before_the_order`, and the seeded search
`after_a_wrong_clock_and_any_faults_every_commit_is_in_some_log_or_in_a_copy_of_one`.

The dating of the order has `commits_from_after_the_order_stay_in_the_log_if_the_source_could_tell_that_its_clock_was_fast` and `a_jump_of_the_clock_keeps_no_anchor_from_rejoining_once_the_clocks_have_been_compared`, and the tests of bug 350.

The open part is `commits_that_a_wrong_clock_dated_before_the_order_are_kept_although_no_operator_acts`, which is expected to fail. It replaces a test of the same case
that looked only in the log, and at once.

## Cost
Where clocks have differed, an anchor whose last command came less than that difference before the order reports a split, and waits for the operator.
After a clock has been fast, that holds across restarts, until the time that it showed has come. The log's header has one more field. The copy's costs are under bug 137.

## Independent check
A commit that had been dated rightly was still given up if its anchors then ran once with slow clocks, because the next command overwrote its date. That is mended, and is tested by
`a_later_run_with_a_slow_clock_loses_no_commit_that_was_dated_rightly`. Before that change, 100 seeds of random recoveries among clocks that differed by 3 s or an hour lost nothing.
A second check went through the argument that no fix remains, made the attempt above, and found the argument sound for the promises as they stand. Without the copy, five tests fail.
That check also found [bug 143](bug-143-copy-brought-back-stays.md).

A third check found a hole in the argument. In the test that stood for it, the source saw its clock jump, so its disk need not have read the same in both histories. Nor did a source use the slower clocks that it had heard.
That check added the dating of the order, and narrowed the argument to errors that no anchor can observe.

A fourth saw the new test fail without the dating. Recoveries with skews of up to 400 ms, held messages and slow disks needed no operator in 24 seeds. But a suspension or a corrected clock did, which is bug 350, so a jump alone no longer dates an order.
The third check had made the clock go wrong during a restart in the open test, in the test of bringing commits back and in the search. Their old form, with a jump while the source runs and is cut off, was not wrong, and is back.
The test of the dating now lets the source hear the others after its jump.
