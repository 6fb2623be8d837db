# Bug 1030: cells go on obeying a directory that was given up

This was a fault of the simulation. **Found by** the simulation of a split directory. It has not been shown on real processes.

**How it showed.** The directory is recovered by force from one node, and reads its cells. The other two nodes resume, and `anchors choose` keeps their ledger.
That directory then logs "the cell belongs to another directory" for each cell. Resumes got 503 although their cells were well, even after `cells add`. Four of five such runs broke a promise.

**Cause.** The simulated operator left out the last step of `anchors choose`, which has the chosen ledger accept its loss. That step makes a directory begin a new generation and take its cells back.

**Fix.** The simulated operator now takes that step, as the command does. The same five seeds then pass.

**Test.** `every_promise_holds_when_the_directory_splits_and_the_side_that_was_left_out_is_kept`
