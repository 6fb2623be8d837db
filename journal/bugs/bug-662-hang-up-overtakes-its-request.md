# Bug 662: a cancellation that overtook its own request cancelled nothing

The known issues of 0.2 listed it. A request with no `Idempotency-Key` got 503 while one attempt was unanswered, the gateway cancelled it, and that attempt was admitted afterwards. It cost compute and the key's quota.

## Cause
Cancelling a stream that the ledger did not know left no record.

## Fix
From ledger version 21, such a cancellation is remembered for half an hour, and a later attempt is refused (`early_cancellations.rs`).
Gateways cancel in this way only requests with no `Idempotency-Key`, so a keyed request stays free to retry ([bug 525](bug-525-refused-choices-lose-the-repeat.md)). The links on which they do so have not changed ([bug 295](bug-295-copy-cancels-its-originals-replies.md)).

These records are kept apart from tombstones. They name no account, so they need a bound of their own, and a real tombstone must never be dropped for one.
At first every lookup of the stream was refused, which the model check rejected. Now the late attempt is only kept out of the queue, and so gets the 503 that its client got.

## Cost
At most 16,384 records, or about 4 MiB. Beyond that the oldest is dropped, so an attempt would run only if it was held up while that many other requests were given up.

## Test
`a_request_never_runs_after_its_hang_up_in_whatever_order_its_attempts_arrive` and `a_hang_up_that_overtakes_its_request_still_cancels_it` fail without the fix.
