# Bug 1403: requests that a replaced directory had answered got 503

**Found by** `every_promise_holds_when_the_directory_splits_and_the_side_that_was_left_out_is_kept`, once other changes had shifted its timing.

**Cause.** After `anchors choose`, the directory that is kept serves for about 100 ms under its old generation, which the cells no longer obey. Two kinds of request went wrong if it answered them.

- A new request kept that answer, and offered it to its cell for 10 s before it gave 503 (seed 13500001).
- A resume saw that the answer came from a replaced directory, and gave 503 at once, although its cell had the stream (seed 13500000, after the first fix).

**Fix.** While a request with no claim waits for its cell, the gateway asks the directory again whenever the layout has another generation. The attempts keep their stream, their cell and their deadline.
A resume that a replaced directory has answered searches the cells, as it does when the directory is down.

**A request with a claim (bug 1404)** kept it at first, for fear that a new claim could name another cell while an attempt was outstanding in the first. That fear was needless. A new directory answers only once it has
enrolled and read every cell, so the old claim has either made a record, which the new claim follows, or never will. Such a request is now routed again as soon as the new directory answers.
The same goes for a request that is still asking the old directory, or that hears of its [twin](../../crates/gateway/src/service/twins.rs) from the new one.
`a_request_whose_claim_is_from_a_directory_that_has_just_been_replaced_gets_a_new_one` reproduced those two. Only the simulation's splits can reach the wait in the cell, and no seed is known to.

**Seed 13500009** ended in a panic of the simulated operator, and not of the product. The operator took a node's number for its place in the list of addresses, and in that seed a node of the directory had been replaced.
