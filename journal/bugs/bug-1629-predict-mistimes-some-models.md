# Bug 1629: `predict` times the wrong work for some models (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** Its figures for a recurrent model charge for work that an anchor would not do, and leave out some that it would. It can be too hopeful for a mixture of experts.

**Cause.** Each timed pass begins at the start of a block, where a recurrent model writes a new state and replays nothing. See [the design of recurrent states](../recurrent-state.md).

**The cure to try.** Time passes that begin at several places in a block, and compare the result with a real run of each kind of model.

**Test.** None. The fault is an error in measured times, which needs a real model and an idle machine to show.
