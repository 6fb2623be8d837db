# Bug 1651: fewer than the promised 600 streams are admitted

This bug is open. It was found by an independent check of the promises.

## How it shows
Three anchors with the stand-in admitted 460 chats that had prompts of 700 tokens and no `max_tokens`. With SmolLM3 and the default settings, about 13 would fit on an anchor, by calculation.

Bug 1637 is probably the same: with Qwen 3.5's shape, only 82 of 128 streams had begun after 50 s.

## Cause
A stream reserves KV cache for its prompt and its whole `max_tokens`, though most replies use far less. The default cache is not sized for the model.

## The cure to try
Have `init` size the cache for the model, and `doctor` say how many streams fit. To admit 600 in the same memory, reservations would have to grow with their replies, and streams would have to be preempted when room runs out.

## Test
`six_hundred_chats_that_set_no_max_tokens_are_admitted` is expected to fail. It has the stand-in's cache.
