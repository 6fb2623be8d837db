# Bug 1403: requests that a replaced directory had answered got 503

**Found by** `every_promise_holds_when_the_directory_splits_and_the_side_that_was_left_out_is_kept`, once other changes had shifted its timing.

**Cause.** After `anchors choose`, the directory that is kept serves for about 100 ms under its old generation, which the cells no longer obey. Two kinds of request went wrong if it answered them.

- A new request kept that answer, and offered it to its cell for 10 s before it gave 503 (seed 13500001).
- A resume saw that the answer came from a replaced directory, and gave 503 at once, although its cell had the stream (seed 13500000, after the first fix).

**Fix.** While a request with no claim waits for its cell, the gateway asks the directory again whenever the layout has another generation. The attempts keep their stream, their cell and their deadline.
A resume that a replaced directory has answered searches the cells, as it does when the directory is down.

**What is left.** A new request that has a claim still keeps it, since a new claim could name another cell while an attempt is outstanding in the first (bug 1404).
With only the first fix, seed 13500009, which the test does not run, ended in a panic of the simulated operator. That was not traced.
