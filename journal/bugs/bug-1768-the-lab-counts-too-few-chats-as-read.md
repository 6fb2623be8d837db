# Bug 1768: the lab counted too few chats as read

It was found by an independent check of the benchmark.

## How it showed
`bench trace` reported that every class of peers read 0 chats, although they drafted for them.

## Cause
A simulated peer told a chat from a probe by the workload's system prompts, and counted only what it took for a chat. The prompts of `trace` have no system prompt. Honest peers were counted by the same code.

## The rule
Every job counts as a chat unless it is a probe, which is known by the probe's own question (`lab/src/fleet/hostile/view.rs`). It costs nothing.

Hostile peers still choose how to behave by the system prompts. Several tests of promise 4 rely on that: without a system prompt, a `selective` peer rushes every reply, which is an attack of its own.

## What used the count
| use | its prompts | was it wrong? |
|---|---|---|
| the two rehearsals that bound what readers read, and the `reading` cases of `scripts/attacks` | the library's, which have system prompts | No. The rehearsals still pass. |
| the rehearsal of [bug 1420](bug-1420-the-cap-on-chats-comes-on-late.md) | the same | No. |
| the tables in [arms-compared.md](../arms-compared.md) and [when-peers-pay.md](../when-peers-pay.md) | both kinds | No. They say "not counted" for `trace`. |
| the dashboard and the usage reports | any | No. They have the anchors' own count. |

## Test
`the_chats_that_peers_read_are_counted_whatever_their_prompts`, which also checks that probes do not count.
