# Bug 614 (open): the cost of drafts goes unseen in a larger batch

It continues [bug 245](bug-245-own-drafts-that-turn-costly.md). [No scheduler can tell such a cost from noise](../costly-drafts.md#what-no-scheduler-can-do-and-still-draft) at once.

**Test.** `drafts_that_turn_costly_in_a_batch_far_larger_than_any_before_keep_the_limit` is expected to fail. The worst of its 36 seeds gives 1.27 times.
