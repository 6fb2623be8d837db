# Bug 1757: a refused request ran all the same

**Found by** independent checks of the network and of the API.

**How it showed.** A request with an `Idempotency-Key` got 429 while one anchor stalled for 0.3 s. It then ran to its end, and was stored.

**Cause.** The gateway passed on the second anchor's refusal while the first still had the request. It could not erase the id, since the client must be able to use its key again.

**Rule and fix.** Such a request gets 429 only once every attempt has been refused or fenced. In a service, the cell fences the key's claim. Elsewhere the gateway waits for the slower attempt, and serves the reply if that was admitted.
If the attempt's anchor is lost, no one can know, so the answer is 503, which says that the request may have started.

**Options that lost.** The ledger could bar one attempt of an id and admit the next. Every submission would then need a number, and every such refusal a write.

**Cost.** A 429 can wait as long as an anchor stalls. A request that would be refused anyway gets 503 in place of 429 if the anchor that it was first sent to fails just then.

**Tests.** `a_request_with_a_key_gets_429_only_if_every_attempt_was_refused`.
