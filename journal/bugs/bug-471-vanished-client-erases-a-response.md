# Bug 471 (open): a late request whose client has vanished erases the response under its repeat

It was found by reading, as a limit of the fix of [bug 374](bug-374-late-news-of-an-earlier-reader.md), and is as old as the fix of [bug 10](bug-10-unstored-response-erased-early.md). It is shown in the ledger alone. A part of it is fixed.

## How it shows
A client asks for a response with `store: false` and an `Idempotency-Key`, and its gateway is slow or paused. The client gives up, but the gateway is not told, as when a proxy keeps the connection open.
The client's repeat reaches another gateway, which is then paused or cut off. The first gateway goes on, attaches its reader, and writes to the dead connection. If all of it is acknowledged, the response is erased.
The client that waits gets `stream_erased`.

## Cause
A reader that was answered superseded every reader that had been attached before it.

## What is fixed
Since [bug 472](bug-472-repeat-unknown-to-the-ledger.md), each request names its reader, so the ledger also knows the order in which they asked. A reader now supersedes only those that came before it in both orders (`state/unstored.rs`).
So an attached repeat is safe if the first request was logged before it, however long the first gateway then takes. A repeat that has yet to be attached is safe too, unless the first gateway writes the whole reply.
Since [bug 526](bug-526-repeat-that-leaves-erases-a-response.md), every case needs the whole reply to be written, and since [bug 543](bug-543-written-is-taken-for-sent.md) something must acknowledge it, such as a proxy.

## What is left, and why it cannot be fixed
In each case that is left, every node sees exactly what it sees in another history, in which [the API](../../docs/api.md) promises an erasure. No node can tell a paused gateway from a dead one, or whether what it wrote was read.

| the response is lost when | the history that looks the same |
|---|---|
| the first request is logged after the repeat, and is attached after it if the repeat is attached at all | An ordinary failover: a gateway's machine dies, and its client reads through another. `a_reader_that_was_answered_supersedes_a_silent_one` checks that erasure with the same commands. |
| the whole reply is written before the repeat is attached | A gateway's machine dies with a request on its way, which is logged just after the repeat. The client reads its whole reply. |

Keeping the response would keep it for `--retention` after such failovers. These other ways were considered, and none was built.

- **Dating each request as it arrives.** A gateway does not know how long a request waited in a proxy, or in a paused machine. That is where a late request usually waits.
- **The `x-stainless-retry-count` header of OpenAI's SDKs.** It starts from 0 again when an application repeats a call. A dead gateway's reader could then outrank the repeat, and the response would be kept.
- **Having the gateway that wakes generate the reply again**, from the request and the seed. In an ordinary failover, a gateway that wakes with a dead connection would do the same, and write the erased input to the anchors' disks again.

No fix is left to try within the present API. One would need every client to number its attempts, or to confirm that it has read the reply.

## Test
`a_vanished_client_does_not_supersede_a_repeat_that_asked_or_was_attached_after_it` and `a_vanished_client_that_is_sent_a_part_does_not_supersede_its_repeat` fail without the fix.
`a_late_request_whose_client_has_vanished_does_not_erase_the_stream_under_its_repeat` and `a_vanished_client_never_erases_the_stream_under_a_repeat_that_is_not_attached` show what is left, and are expected to fail.

## Cost
[Bug 393](bug-393-dead-gateways-late-reader-keeps-a-response.md) has a second case, in which a dead gateway's request is logged after the repeat, and its reader is still attached first. The log is then the same as in the case
that is fixed, and losing a response is worse. Likewise, if that dead gateway never attached its reader and the client leaves in the middle of its repeat, no grace begins ([bug 389](bug-389-given-up-repeat-begins-no-grace.md)).

## Independent check
A reading of the partial fix found no new fault in it. It did find that the cases in which only a part is written could be cured, at the price of bug 389, although this page had counted them among those that cannot.
The fix of bug 526 cured them, and they have moved from the tests that are expected to fail to one that passes.
