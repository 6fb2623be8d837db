# 910: inner fields of the Responses API were dropped

**Found by** an independent check of the clients.

**How it showed.** A tool whose `allowed_callers` forbade direct calls was called. `defer_loading`, `prewarm` and `reasoning.context` changed nothing. By reading, a literal `extra_body: {private: true}` from Node was ignored, so peers read the chat.

**Cause.** `refuse` looked only at listed names at the body's top level.

**Fix.** They are refused, under [the rule for fields](../fields-at-every-depth.md).

**Cost.** Such requests now get 400.

**Test.** `a_harmful_value_starts_no_stream_but_finds_one_that_was_started_without_heeding_it`
