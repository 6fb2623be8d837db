# Bug 1584: a request is cancelled as its cluster becomes a cell

## How it showed
In [an independent check](../check-of-release-0.4.md), an anchor was killed just as its cluster became a cell. One request with no `Idempotency-Key` got 410 `stream_cancelled`, although its client had not hung up.

## Cause
This was read in the code, and has not been reproduced. Release 0.3 has the same steps.

The gateway sends the request as to a cluster on its own, and tries a second anchor when the first dies. That one refuses it, since a cell needs a request to be routed.
After two attempts, `start_or_find` tries to erase the stream in case the first had started it. The cell refuses that too, so the gateway queues a cancellation. `place` then routes the request under the same id, and the cancellation ends it.

## Options
None has been built. The routed request could take its spare id, as it does when a cell is lost.
