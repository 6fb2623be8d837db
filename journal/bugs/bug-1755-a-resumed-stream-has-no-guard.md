# Bug 1755: a resumed stream has no guard against a hidden cut (open)

**Found by** an independent check of the API's clients.

**How it shows.** A stock SDK resumes a reply with `Last-Event-ID`, behind a proxy that hides cuts. If the gateway then dies, the reply ends early with no error. Older SDKs, such as OpenAI's 4 for Node, miss the cut of any stream, and Anthropic's 0.14 for Node fails at the end of every whole one.

**Cause.** `keep_alive/cut_guard.rs` leaves the guard out when a request has that header. Node's guard also depends on how an SDK treats a byte order mark, which differs between versions.

**Cure to try.** Guard resumed streams too, with care for one whose first event is `[DONE]`. Choose the guard by `X-Stainless-Package-Version`, and name the oldest versions that it holds for.

**Test.** `a_stream_that_a_stock_sdk_resumes_is_guarded_against_a_hidden_cut`, expected to fail. It covers the resumed stream, and not the older SDKs.
