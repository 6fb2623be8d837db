# Bug 110: a response that was read as cancelled went on

It came with the fix for [bug 8](bug-08-paused-gateway-loses-replies.md), and no token was wrong or lost.

## How it showed
An independent check paused a gateway for longer than `--grace`, while it streamed a stored response. Another gateway then gave that response
as `cancelled`, and its events ended with number 613, `response.incomplete`. When the first gateway woke, the response grew to 1,800 tokens, and
event 613 became a piece of text. A cancelled reply is promised not to change, and an event to keep its number.

## Cause
An abandoned stream was described as ended, although a gateway whose client had stayed could still revive it. The ledger did not know why no gateway followed it.

## Fix
The ledger records which gateways have opened or followed each stream (`state/holders.rs`). Once the stream is abandoned, the anchors ask each of them
whether a client still waits. When all have said no, it is cancelled for good. Until then it reads as `in_progress`, a reader of its events waits,
and no later turn can quote it.

A dead gateway never answers, so a node on its machine answers for it, once it has [seen that the process has ended](bug-149-live-gateway-taken-for-dead.md).

## What remains
A repeat or a resume of a stream whose gateway is silent still gets the error `stream_cancelled`, and the stream still goes on if that gateway returns
with another connection that had the same `Idempotency-Key`. The error now says so, and a response gives it in place of the status `cancelled`.
The ledger cannot tell this from a client that has left a dead machine, which is owed that error. Making the error final would take the reply from a client that never left.

## Test
- In the ledger, `a_stream_that_has_been_read_as_ended_never_goes_on`, which was expected to fail, and `tests/holders.rs`.
- `abandonment.rs` among the gateway's tests, and among the tests of whole anchors.

`neither_a_repeat_nor_a_follower_revives_a_stream` now expects the repeat to find the stream `abandoned`, where it expected `ended`.

## Cost
If no node can see that a gateway has died, its responses read as `in_progress` until their retention ends ([bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md)).
The link has three new messages, and heartbeats, requests and the ledger's state have new fields.

## Independent check
Gateways were killed, paused and then killed, and cut off while they drained, with real processes and a reader on another gateway. The first version of this fix presumed a gateway
dead from its port or its name, and that took the reply from a client that had never left ([bug 149](bug-149-live-gateway-taken-for-dead.md)). The cost above had been admitted, but is an open bug.
