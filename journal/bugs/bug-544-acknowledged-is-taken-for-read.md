# Bug 544 (open): an unstored response is erased once a proxy has it, although its client may not

It is what the fix of [bug 543](bug-543-written-is-taken-for-sent.md) leaves, and the independent tester who found that bug foresaw it. It is shown in simulated time.

## How it shows
A client asks through a proxy for a response with `store: false` and an `Idempotency-Key`. The proxy acknowledges all of it, but its path to the client has failed. The client's repeat gets 410 `stream_erased`.
The same happens with no proxy if the client's machine has acknowledged the reply, and the client drops the connection without reading it.

## Cause
An acknowledgement is the last that a gateway hears of a response, and it comes from the next machine's kernel.

## What was considered
The gateway sees exactly the same when the client has read the whole reply, and then [the API](../../docs/api.md) promises an erasure at once. So no fix keeps both promises.

- **Keeping every such response for `--grace` after it has been sent**, always or with `--behind-proxy`. That would cure this bug, but would keep text that its client has asked not to have stored, after every request and with no fault.
- **Waiting for the connection to close, or to carry another request.** A proxy does both without regard to its client.
- **Having the client confirm the reply.** OpenAI's SDKs do not, so that would be a new part of the API.

A client that cannot afford the loss can use `store: true`, and delete the response once it has read it.

## Test
`an_unstored_response_is_kept_for_a_client_that_has_not_read_what_was_acknowledged` is expected to fail.

## With real processes
An independent check of the promises later showed it with no proxy, three times of three. A client took the first bytes of a reply of 60 tokens, closed its connection with the rest unread, and got 410 when it repeated its request.
If that client was a hedged repeat, the response was also erased under the first client, whose gateway had been paused for 4.5 s. That is the case of bug 526, for a reply that fits in the repeat's receive buffer.
A client that closes with unread bytes sends a reset. But the gateway could see that only by waiting for the close, which a connection that is kept open never gives.
