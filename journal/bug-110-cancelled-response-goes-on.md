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

A dead gateway never answers. It is presumed dead if its link and then its port have closed (`anchor/src/gateways/port.rs`), or if another has started
with the same host name and address. A closed link alone is not enough, since a proxy that cuts a gateway off closes it too. The presumption ends nothing by itself.
The first read or repeat cancels such a stream for good, before it is answered.

## What remains
A repeat or a resume of a stream whose gateway is silent still gets the error `stream_cancelled`, and the stream still goes on if that gateway returns
with another connection that had the same `Idempotency-Key`. The error now says so, and a response gives it in place of the status `cancelled`.
The ledger cannot tell this from a client that has left a dead machine, which is owed that error. Making the error final would take the reply from a client that never left.

A firewall that resets both the link and the port looks like a death. If someone reads the stream during such a cut, after the grace, its client loses the rest.
The same goes for a silent gateway when a second one, with the same host name and address, makes a link.

## Test
- In the ledger, `a_stream_that_has_been_read_as_ended_never_goes_on`, which was expected to fail, and `tests/holders.rs`.
- `abandonment.rs` among the gateway's tests, and among the tests of whole anchors.

`neither_a_repeat_nor_a_follower_revives_a_stream` now expects the repeat to find the stream `abandoned`, where it expected `ended`.

## Cost
If a gateway's machine dies and does not come back, its responses read as `in_progress` until their retention ends, and then get 404. So do those of a gateway
that is killed and not restarted, if it was paused first or no anchor can reach its port. An anchor makes one empty connection to that port for each link, and up to five when the link is closed.
The link has three new messages, and heartbeats, requests and the ledger's state have new fields.

## Independent check
None yet.
