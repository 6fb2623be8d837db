# Bug 1768: the lab counts too few chats as read

This bug is open. It was found by an independent check of the benchmark.

## How it shows
`bench trace` reports that every class of peers read 0 chats, although they drafted for them.

## Cause
A simulated peer tells a chat from a probe by the workload's system prompts (`lab/src/fleet/hostile/view.rs`), and counts only what it takes for a chat. The `trace` prompts have no system prompt. Honest peers are counted by the same code.

The two rehearsals that assert on this count use the library's prompts, which have one. Hostile peers that behave well only for probes use the same guess, so they never misbehave on prompts without one.

## The cure to try
Count by what the lab knows, such as the noise keys of the requests that it sent, and not by the peer's guess.

## Test
`the_chats_that_peers_read_are_counted_whatever_their_prompts` is expected to fail.
