# Bug 249: requests to `/tokenize` with thousands of empty messages filled an anchor's memory

## How it showed
In an independent check of [bug 176](bug-176-first-slow-prompts-delay-others.md), 58 keys kept sending chats of 7,900 empty messages to `/tokenize` on a busy machine.
In 200 s a real anchor with SmolLM2 grew from about 250 MiB to 926, and to 1,056 without that bug's fix. Beside full grammars, that is over 1.5 GiB. Other keys' short prompts got 503 meanwhile.

## Cause
A completion is taken as long by the memory that its messages take. But `/tokenize` went by their size on the link, where an empty message has four bytes and not 80.
So each of the thousands of places for short prompts could hold 650 KB, and a request keeps its place after its gateway has given up.

## Fix
`/tokenize` counts its messages as a completion does, so these requests share the 64 places for long ones.
The same load then took the anchor to 359 MiB, and no short prompt got 503. The gateway still refused some with 429, as it had before.

## Test
`chats_of_many_empty_messages_take_the_places_of_long_prompts`

## Cost
`/tokenize` takes a chat of over about 400 messages as a long prompt. Beside 30 keys' slow long prompts, one of 601 turns now gets 503 where it was served, as [bug 176](bug-176-first-slow-prompts-delay-others.md) describes.

## Independent check
Real anchors were sent 13 shapes of chat, and each had the same tokens as before the fix. A chat of 601 turns was never refused when one key sent it from 100 clients, or 30 keys from two each.
Floods of empty parts, nested arrays and nested objects took an anchor to at most 333 MiB, and its gateway to 234. Empty tool calls were not counted, which is [bug 250](bug-250-empty-calls-fill-the-tokenizers-queue.md).
