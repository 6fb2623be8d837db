# Bug 614: the cost of drafts went unseen in a larger batch

It continues [bug 245](bug-245-own-drafts-that-turn-costly.md). Replies of 16 tokens took up to 1.27 times as long as with no drafts.

**Cause.** In a batch far larger than any before, the cost model's time is a guess, and [a guess that is too high hides costly drafts](../costly-drafts.md#what-no-scheduler-can-do-and-still-draft).

**Fix.** A scheduler cannot see that cost, but it can know that it cannot. Until 16 passes of about that size have been timed, the streams' reserve pays for drafts as if they had cost ten times their price.

**What failed.** Verifying no drafts in those passes also kept the limit, at 1.15 times at worst. But two rehearsals with selective peers then broke promise 4, at 1.20 and 1.21, probably because the streams that they failed lost the anchor's own drafts too.

**Cost.** There are fewer drafts for a moment when an anchor's load first jumps. In five rehearsals that start cold, the p99 with no peers rose by 0 to 13%.

**Test.** `drafts_that_turn_costly_in_a_batch_far_larger_than_any_before_keep_the_limit`, which now has five loads.
