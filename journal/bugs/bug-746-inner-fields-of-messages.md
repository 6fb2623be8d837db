# 746: inner fields of Anthropic's API were dropped

**Found by** an independent check of requests against the SDKs' definitions.

**How it showed.** A result with `status: "failed"` looked like a success to the model. `thinking.display`, `input_examples`, `defer_loading`, `allowed_callers` and `clear_at` got 200 and changed nothing.

**Cause.** `refuse` looked only at the body's top level.

**Fix.** The first three are honoured, and the rest refused, under [the rule for fields](../fields-at-every-depth.md).

**Cost.** A reply whose request had `status: "failed"` or `input_examples` cannot be resumed across the upgrade: its prompt differs, so the repeat gets 422.

**Test.** `every_field_of_the_sdks_types_is_read_or_refused_or_listed_as_ignored`, `the_model_is_shown_that_a_tool_failed_and_the_examples_of_its_input`, `omitted_thinking_has_its_block_but_no_text`
