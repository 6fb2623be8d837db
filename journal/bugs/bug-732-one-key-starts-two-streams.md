# Bug 732: one `Idempotency-Key` starts both a chat and a response (open)

## How it showed
An independent check of the clients sent one key to `/v1/chat/completions`, and then with another body to `/v1/responses`. The second request got 200 and a stream of its own, where `/v1/completions` gives 422. Erasing the chat by its key left the response readable.

## Cause
A response derives its stream's id from the key in a name space of its own, so the ledger sees two unrelated streams.

## What was considered
No fix has been built.

- One name space for both would give a repeat a second stream during an upgrade.
- A lookup of the other id before each keyed request costs a round trip, and leaves a race.

What is left to try is a check of both ids in the ledger and in the directory's claims.

## Test
`a_key_that_has_started_a_chat_does_not_start_a_response` is expected to fail.
