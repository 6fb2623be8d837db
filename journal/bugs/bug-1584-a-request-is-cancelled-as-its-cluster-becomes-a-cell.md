# Bug 1584: a request is cancelled as its cluster becomes a cell

**Found by** [an independent check](../check-of-release-0.4.md).

**How it showed.** While a cluster became a cell, requests with no `Idempotency-Key` got 410 `stream_cancelled`, although their clients had not hung up. An answer that took over 250 ms was enough.

**Cause.** The gateway asked a second anchor, which refused the request because a cell needs it to be routed. The gateway then cancelled the id, in case the first anchor had started it, and routed the request under that same id.

**Rule and fix.** An id that the gateway has cancelled or erased is never sent again. Unanswered attempts are now only noted, in `upstream/strays.rs`, and are barred once the request has been placed or refused for good. Those in the cluster that has opened the stream need no bar.

**Options that lost.** Taking a new id after each erasure. A response has only one spare id, because its number must say where an earlier attempt may be, and a request can be declined many times.

**Cost.** A slow attempt can run in one cell for as long as the request takes to find another. In return, the request no longer waits for an erasure before it moves on.

**Tests.** `an_id_that_will_be_sent_again_is_neither_erased_nor_cancelled`.
