# Bug 295: the copy of a running gateway cancelled the replies that its original was sending

It was found by reading, during work on [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md). It has not been tried on real virtual machines.

## How it showed
A virtual machine is copied from its memory while its gateway sends a reply that has no `Idempotency-Key`. The original is never paused or cut off, yet that reply ends with `stream_cancelled`. A response with `store: false` could be erased in the same way.

Two real gateways with one seed were sent the same request, so that both had a client for one stream, and the copy's client hung up. The original's client got 16 of 600 tokens, although the copy had taken a new id.

## Cause
The copy finds its clients' connections dead, since they lead to the original. It took that for the clients' leaving, and cancelled or erased their streams. Neither message names a gateway, so a new id changed nothing.

## Fix
A copy also loses every link. So a gateway reports that a client has left only on a link that is older than that client, or on which an anchor has served for a second, which is long enough to expose a copy (`upstream/departures.rs`).
A gateway that has taken a new id reports nothing of the clients that it had before.

The process that keeps the old id still reports them. That is the copy only if the original lost its own links as the copy was made, and the copy linked first. This case stays open as part of bug 229.

## Test
- With real gateways and whole anchors, `a_copy_that_has_lost_its_originals_client_does_not_cancel_the_reply`.
- In the gateway, `a_copy_neither_cancels_nor_erases_the_streams_of_its_originals_clients`. The two tests after it show that a gateway which is no copy still does both.

## Cost
If a gateway has made all its links again since a client arrived, the cancellation or erasure waits until one of them is a second old. A cancellation now also waits while there is no link, where it used to be dropped.
If it is the original that takes the new id, the streams that it had then are not cancelled when their clients leave, and are erased only when their retention ends. That is the open [bug 333](bug-333-new-id-keeps-unstored-responses.md).

## Independent check
The reply in the case above came whole again. Real gateways that were never copied then lost a client after a pause or crash of every anchor, a crash of one, or a pause of their own.
Each unstored response was erased. Each stream was cancelled within 1.3 s of the anchors' answering, except once after a pause of the gateway, which was [bug 334](bug-334-cancellation-lost-on-a-dead-link.md).
The wait also made certain what had been nearly so, that a stopping gateway did not erase its last response, which was [bug 332](bug-332-stopping-gateway-erases-nothing.md). Both are older than this fix, and are fixed.
