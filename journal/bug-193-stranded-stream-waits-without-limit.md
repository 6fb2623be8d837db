# Bug 193: a stream that fits on no anchor waits without limit (open)

## How it showed
In a test of the ledger, every anchor restarted with a KV cache that was too small for a running stream. It had no token 90 s later, against [A15](../docs/verdicts.md).
Admission refuses a stream that only one anchor could hold, so the loss of one anchor is not enough to cause this.

## Cause
No anchor can run the stream. Ending it breaks the promise that it finishes, which was [bug 169](bug-169-accepted-replies-give-way.md), and waiting breaks the limit on pauses.
Nothing keeps both. Waiting loses nothing, and an operator can end the wait by giving one anchor its larger cache back.

## Test
`a_stream_that_fits_nowhere_gets_a_token_within_90_s` is expected to fail.

## Independent check
Real anchors [could not be brought into this state](bug-182-stranded-stream-wedges-the-cluster.md), since each refuses to start with a cache that cannot hold a whole chat.
