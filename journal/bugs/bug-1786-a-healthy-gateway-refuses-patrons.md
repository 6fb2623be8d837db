# Bug 1786: a restarted gateway is healthy, but refuses patrons (open)

**Found by** an independent check of the service under faults.

**How it shows.** With 1,000 documents 40 ms away, a gateway passes `/health?for=new` and gives patrons 503 for about 20 s.

**Cause.** It fetches two documents in each round trip, and a question waits 4 s for all of them. The health check does not look at the index.

**Cure to try.** Fail that check until the first index is built. Fetch many documents at once, from the nearest cell.

**Test.** `a_gateway_that_has_just_become_healthy_answers_patrons_although_it_has_many_documents`, expected to fail.
