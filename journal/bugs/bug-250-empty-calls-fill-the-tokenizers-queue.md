# Bug 250: chats with thousands of empty tool calls filled an anchor's memory

## How it showed
In an independent check of [bug 249](bug-249-empty-messages-fill-the-tokenizers-queue.md), 58 keys kept sending `/tokenize` one message with 10,500 empty tool calls, on a busy machine.
In 90 s a real anchor with SmolLM2 grew from about 330 MiB to 469, and other keys' short prompts got 503. The run had filled at most about 250 of the 2,048 places for short prompts. The previous version did the same.

## Cause
A chat was taken as long by its size on the link and the memory of its messages, but not that of their calls. An empty call is sent as three bytes and held as 72.
So each place for a short prompt could hold 750 KB. Completions had the same fault.

## Fix
The calls are counted too, so these requests share the 64 places for long prompts.
The same flood then took a fresh anchor to 386 MiB, and one of 8,000 empty calls as input items of the Responses API took it to 369.
Another key's greeting no longer got 503, but its chat of 100 tools sometimes did.

## Test
`chats_of_many_empty_tool_calls_take_the_places_of_long_prompts` covers `/tokenize` and completions, and fails for both without the fix.

## Cost
Each call counts as 72 bytes more towards the 32 KiB over which a prompt is long. So a chat with 100 calls is long 7 KB sooner, and can then wait for others' slow long prompts ([bug 176](bug-176-first-slow-prompts-delay-others.md)).

Such a flood, like that of bug 249, now gives ordinary long prompts 503, where it gave that to short ones. Its sender could already do so, by making each chat longer than 32 KiB.

## Independent check
The same flood, from 58 keys for 90 s, took a real anchor with SmolLM2 to 365 MiB. Five other keys' prompts, short and long, got no 503, though the gateway refused some with 429. Twelve shapes of chat had the same tokens as before the fix.
Chats of 400 calls with one-byte fields, which just count as short, took an anchor to 268 MiB in 30 s. Requests to `/detokenize` with 32,000 tokens, mixed with slow prompts, then took it to 354 in 70 s.

The source shows what is still not counted: 72 bytes for each of at most 128 tools, the allocator's rounding of short strings, and up to three of the four bytes of each token that is sent to `/detokenize`.
Completions were not flooded. The test was read, and was not run.
