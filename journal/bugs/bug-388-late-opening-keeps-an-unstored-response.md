# Bug 388 (open): an unstored response that is opened too late for its client is kept

It was found by the independent check of [bug 372](bug-372-departed-client-displaces-a-reader.md), and is older than that fix. It is shown in simulated time, with a gateway and scripted anchors.

## How it shows
A client asks for a response with `store: false`. The anchors open its stream, but their answer takes over 4 s, so the client gets 503 or has already given up.
The gateway never asks for an erasure, and the response is kept with its input for `--retention`. [The API](../../docs/api.md) allows that only if the gateway dies.
With an `Idempotency-Key`, a repeat that is answered has it erased as usual.

## Cause
A gateway takes on the erasure when it begins to follow the stream. If the opening times out, it only cancels a stream that has no key, and says nothing of one that has a key.

## What was considered
The gateway could report the client's departure after a timeout too. But the ledger ignores that for a stream that it has yet to open, and a request that was refused may repeat the key of a stored response, which must not be erased.
It would be sounder for the opening itself to tell the ledger that the stream is unstored. Since [bug 472](bug-472-repeat-unknown-to-the-ledger.md), one that has a key does so, but that has not been used to erase it.
It is not enough by itself: a stream that has no reader yet may have a client that waits on a paused gateway ([bug 81](bug-81-pause-before-the-answer.md)), so the ledger must still hear that the client has gone, perhaps before it has opened the stream.

## Test
`an_unstored_response_is_erased_although_it_was_opened_too_late_for_its_client` is expected to fail.
