# Bug 1770: questions on a long document pause every reply

This bug is open. It was found by an independent check of the engine.

## How it shows
A caller had a document of 60,000 tokens cached, and asked six questions of 3,000 tokens about it. Other callers' replies paused for up to 9 s. The passes ran so far over their expected time that healthy anchors were evicted.

## Cause
A token deep in a text attends to all that precedes it, so it costs many times what an early token does. The cost model in `speculation/src/scheduler/cost.rs` has a term for tokens and one for context, and none for their product. So a chunk of prefill is sized as if it began a text.

## The cure to try
Add a term for each segment's tokens times its cached context, and size chunks by it. The prices of draft tokens, admission's estimate of the wait and the measure of an anchor's slowness need the same term.

## Test
`a_question_on_a_long_cached_document_pauses_no_reply_for_two_seconds` is expected to fail. It runs the engine in virtual time, with a shorter document and dearer attention.
