# Bug 332: a stopping gateway did not have its last unstored response erased

It was found by the independent check of [bug 295](bug-295-copy-cancels-its-originals-replies.md), and is older than that fix.

## How it showed
A real gateway got SIGTERM while it sent a response with `store: false`. The client got the whole response and the gateway exited, but the ledger kept the response and its input, so that a repeat of the request did not get 410.
That happened in 8 of 8 tries before the fix of bug 295, and in 7 of 8 after it. It happened in 12 of 12 if the gateway had just made its links again, since the erasure then waits for a second.

## Cause
The gateway exited as soon as its last client's connection had closed. The erasure is a task that outlives the client, and nothing waited for it. Nor did anything wait for the last client's cancellation.

## Fix
A stopping gateway waits for the ledger's answer to each erasure, within what is left of `--drain`. While it has a link, it also waits for its cancellations to be sent (`upstream/departures.rs`).
A reply that is still unfinished when `--drain` ends is treated as before, like that of a gateway which has died.

## Test
`a_stopping_gateway_has_its_last_unstored_response_erased_before_it_exits` and the two tests after it. With real processes, none of 8 responses was kept, and none of 36 after new links.

## Cost
A gateway took up to 0.2 s longer to exit, and 1.2 s after new links. With an erasure to make and no quorum, it takes the whole of `--drain`.

## Independent check
Three real gateways got SIGTERM while each sent an unstored response with an `Idempotency-Key`. Each exited about 0.1 s or less after its client had finished or left. Two of the clients resumed at another gateway and read to the end,
and each response was then erased. `a_stopping_gateway_leaves_a_client_that_can_come_back_its_grace_and_does_not_wait_for_it` is that case in simulated time. The tests fail with the fix switched off.
The check found two older faults, [bug 372](bug-372-departed-client-displaces-a-reader.md) and [bug 374](bug-374-late-news-of-an-earlier-reader.md).
