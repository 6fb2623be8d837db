# Bug 1757: a refused request ran all the same

**Found by** independent checks of the network and of the API.

**How it showed.** A request with an `Idempotency-Key` got 429 while one anchor stalled for 0.3 s. It then ran to its end, and was stored.
A request to a thinking model with `max_tokens: 1024` and many log probabilities got 503 for memory, where 1,025 was served. Its streams ran too.

**Cause.** The gateway passed on the second anchor's refusal while the first still had the request. It could not erase the id, since the client must be able to use its key again.
In the second case it took a limit of 1,024 for the default, and reserved memory for 8,192 tokens only after the streams had opened.

**Rule and fix.** Such a request gets 429 only once its other attempts are over. In a service, the cell fences the key's claim. Elsewhere the gateway waits for the slower attempt, and serves the reply if that was admitted.

**What is open.** If the attempt's anchor is lost, or stalls for as long as a request may wait, no one can know. The first fix gave 503 then. Seeds 8000003 and 9000001 of the simulation failed on that, since A11 allows no 503 while only one anchor fails.
So the answer is 429, as in 0.4.0, and the request may yet run. A repeat with the same key finds it.

Memory is now reserved before a stream opens. Each anchor states its highest default limit on every link. A request that sets no limit pays for that one, and gets back what its reply proves not to need.

**Options that lost.** The ledger could bar one attempt of an id and admit the next. Every submission would then need a number, and every such refusal a write.
Reserving for 8,192 tokens with any model needs no message, but one key could then open only about 200 unstreamed requests at once.
Sending each reply's limit with its description would add a field to every stored reply. The gateway instead works it out in one place, from the request and the reply's format.

**Cost.** A 429 can wait as long as an anchor stalls.
With a model that can think, or anchors of release 0.4, a request with no limit holds up to 2.6 MB more while it opens.

**Tests.** `a_request_with_a_key_gets_429_only_once_no_slower_attempt_can_answer` and `a_request_that_is_refused_for_memory_has_started_no_stream`. `a_request_with_a_key_is_looked_for_or_barred_if_its_first_anchor_fails_as_it_is_refused` is expected to fail.
