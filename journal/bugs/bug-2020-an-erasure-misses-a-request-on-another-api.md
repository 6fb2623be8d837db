# Bug 2020: in cells, an erasure on one API missed a request that was on its way on another

**Found by** an independent check of the cells, with no fault.

**How it showed.** A client sent a long request to `/v1/responses` with an `Idempotency-Key`, and up to 30 ms later erased that key at `/v1/chat/completions`. It got 204. For about half of 80 keys, the response ran, was stored and could be read.

**Cause.** A key has two stream ids, one for each kind of API. The eraser left a tombstone for its own id, and then only looked for a record of the other. That request already had its claim on another cell, and had no record yet.

**Rule.** A stream that has a claim may begin at any moment, so an erasure must treat it as begun.

**Fix.** After its own tombstone, the eraser asks the directory whether the other id has a claim, and if so erases it under that claim. A request that gets its claim later meets the first tombstone, as it did before.

**Cost.** If the other id's cell is down, such an erasure gets 503 where it got 204.

**Test.** `an_erasure_on_one_api_stops_a_request_that_is_on_its_way_on_another`.
