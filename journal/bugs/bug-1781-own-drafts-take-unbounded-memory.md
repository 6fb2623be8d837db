# Bug 1781: an anchor's own drafts take memory that no setting bounds

This bug is open. It was found by an independent check of the engine.

## How it shows
An anchor with `--cache-mib 64` had a draft model whose tokens take far more cache than the target's. With 32 replies it passed the 2,410 MiB that the capacity page allows, and was still growing.

## Cause
`Engine::use_draft_model` lets the draft model cache as many tokens as the target's cache holds, whatever their size. By their published shapes, a token of Qwen3-0.6B is larger than one of Qwen3-30B-A3B, for which it drafts by default.

## The cure to try
Tell the engine what a token of the draft model takes, and give it a budget in bytes that the manual's sum includes.

## Test
`the_draft_models_cache_fits_in_the_memory_that_the_manual_allows` is expected to fail. It counts the tokens that the draft model has cached, and multiplies them by Qwen3-0.6B's size. The fix must pass that size to the engine in this test.
