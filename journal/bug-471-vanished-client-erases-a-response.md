# Bug 471 (open): a late request whose client has vanished erases the response under its repeat

It was found by reading, as a limit of the fix of [bug 374](bug-374-late-news-of-an-earlier-reader.md), and is as old as the fix of [bug 10](bug-10-unstored-response-erased-early.md). It is shown in the ledger alone.

## How it shows
A client asks for a response with `store: false` and an `Idempotency-Key`, and its gateway is slow or paused. The client gives up, but the gateway is not told, as when a proxy keeps the connection open.
The client's repeat is attached at another gateway, which is then paused or cut off. The first gateway goes on, attaches its reader, and writes the whole reply to the dead connection. The response is erased, and the client that waits gets `stream_erased`.

## Cause
The reader that was attached last and was answered supersedes the others.

## Why it is not fixed
The anchors and the first gateway see the same in an ordinary failover: one gateway falls silent because its machine has died, and the client gets its whole reply from another. [The API](../docs/api.md) promises
that the response is then erased at once, and `a_reader_that_was_answered_supersedes_a_silent_one` checks it with the same commands. Nothing in a request says which attempt it is, and a gateway cannot tell whether what it wrote was read.
So keeping the response in this case would keep it for `--retention` after every such failover. Telling them apart would need clients to number their attempts.

## Test
`a_late_request_whose_client_has_vanished_does_not_erase_the_stream_under_its_repeat` is expected to fail.
