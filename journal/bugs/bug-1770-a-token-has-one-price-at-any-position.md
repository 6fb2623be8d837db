# Bug 1770: questions on a long document paused every reply

It was found by an independent check of the engine.

## How it showed
A caller had a document of 60,000 tokens cached, and asked six questions of 3,000 tokens about it. Other callers' replies paused for up to 9 s. The passes ran so far over their expected time that healthy anchors were evicted.

## Cause
A token deep in a text attends to all that precedes it, so it costs many times what an early token does. The cost model had a term for tokens and one for context, and none for their product. So a chunk of prefill was sized as if it began a text.

## Fix
The model has [a term for attention to far context](../one-model-of-cost.md#a-tokens-price-by-its-context). Chunks, drafts, a pass's expected time, the reported backlog and the comparison of anchors' speeds all use it.

With real processes on a crowded machine, the longest pause fell from 6.3 s to 0.8 s, and no anchor gave up its streams.

## Cost
A deep prompt is prefilled in more passes, so it waits longer for its first token while other replies are running. Admission now sees that wait, and in the same run it gave three of the six questions 429.

## Tests
`a_question_on_a_long_cached_document_pauses_no_reply_for_two_seconds`, `a_token_deep_in_a_text_is_dear_until_a_pass_has_shown_its_price` and `a_long_document_is_prefilled_in_full_chunks_where_only_its_attention_costs_anything`.
