# Bug 1761: progress and request ids went missing

**Found by** an independent check of the API.

**How it showed.** The Responses and Messages APIs sent no `: prefill` lines. Through the resuming transports, an answer that took over 3 s had no request id.

**Cause.** Only Chat Completions read `X-Draftmesh-Progress`. A slow answer's real headers travel inside its body, and the id was added only to the outer ones.

**Rule and fix.** Every stream of events can tell of its prefill, and the inner headers have the id that a quick answer would have.

**Tests.** `every_api_tells_of_a_long_prefill_if_it_is_asked_to` and `the_real_answer_has_the_requests_id`.
