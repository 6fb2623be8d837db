# Bug 113: at peak, the shortest replies are slower with peers than with none

This is open. It came with the fixes made since efa2275.

## How it showed
An independent check timed whole replies of 8 to 400 tokens at peak, from when each request was sent. The two programs ran side by side on one machine, with one seed.

| program | peers | ms a token at p50 | ms a token at p99 |
|---|---|---|---|
| efa2275 | 600 | 36.4 | 47.3 |
| efa2275 | none | 42.4 | 50.6 |
| 484d05b | 600 | 38.5 | 51.8 |
| 484d05b | none | 44.5 | 48.4 |

An earlier run, of 91773a6 on a busier machine, gave 55.6 against 48.9 at p99. The slowest hundredth of the replies had 8 to 21 tokens.
Those of 48 tokens or more still gained at p99, with 42 ms against 48.

## Cause
It came between c6df0f6, which gave 48.2 against 54.2 at p99 with the same seed, and 91773a6. The fixes for [bug 70](bug-70-private-chats-and-selective-peers.md) and [bug 71](bug-71-short-replies.md) are among
those commits. They are the likely cause, since they allow a short reply only shallow drafts and little slack.

## What was tried
Nothing yet.

## Test
`peers_slow_none_of_the_shortest_replies_at_the_peak` is expected to fail. It rehearses replies of 16 tokens, which take 1.12 times as long at p99 with peers. That load
gave 1.11 at efa2275, so the test shows the weakness, and not what has made it worse in a mixed load.
