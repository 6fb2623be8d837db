# Bug 1482: a repeat could change `truncation`

**Found by** [an independent check](../check-of-documents-downloads-and-levels.md), before any release had it.

**How it showed.** A request to the Responses API reused an `Idempotency-Key` with another `truncation`, and got the first reply where 422 was due. Other `chat_template_kwargs` did the same.

**Cause.** The ledger does refuse such a request. But the Responses API then compares the two requests again as they were sent, since the conversation that a true repeat continues may since have been deleted.
That comparison used a digest which every release must compute alike, so it leaves out the chat's details, which release 0.3 did not read.

**Fix.** A response's label now ends with a digest of all those details, and a repeat must match that too. Release 0.3 stops reading before it. A response that 0.3 stored has none, and is compared as before.

**Tests.** `a_request_with_other_truncation_or_template_arguments_is_no_repeat` and `a_response_that_release_0_3_stored_is_found_whatever_its_requests_details`, in `gateway`.
