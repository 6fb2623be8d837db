# Bug 1030: cells go on obeying a directory that was given up

This is open. **Found by** the simulation of a split directory. It has not been shown on real processes.

**How it showed.** The directory is recovered by force from one node, and reads its cells. The other two nodes resume, and `anchors choose` keeps their ledger.
That directory then logs "the cell belongs to another directory" for each cell. Resumes got 503 although their cells were well, even after `cells add`. Four of five such runs broke a promise.

**Cause.** Only partly traced. The cells obey the recovered directory, and refuse the older one that was chosen.
`Service::route` answers 503 if the directory that answers is not the one in the gateway's layout, although a search of the cells could find the stream.

**Fix.** None has been tried.

**Test.** `every_promise_holds_when_the_directory_splits_and_the_side_that_was_left_out_is_kept` is expected to fail.
