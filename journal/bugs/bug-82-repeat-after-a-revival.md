# Bug 82: a repeat got 422 once the response that it continued had been revived

## How it showed
An independent check continued an abandoned response with `previous_response_id`, while the first response's gateway was paused.
The gateway then woke and revived it. A repeat of the second turn got `idempotency_key_reused`.

## Cause
The fix of bug 8 lets a response grow after it has been read as cancelled. The repeat quoted the longer text, so the ledger took
it for another request.

## Fix
When the ledger finds a conflict, the gateway compares the two requests as they were sent, as it already did when a quoted
response had been deleted. That comparison now covers the model's name too.

Other readers still see such a response go from `cancelled` to `completed`. The ledger cannot know whether its client has left,
and making the first status final would take the reply from a client that has not. `docs/api.md` says so.

## Test
`a_turn_can_be_repeated_after_the_response_that_it_continues_has_been_revived`, in the gateway.

## Cost
A response whose `Idempotency-Key` really is reused takes one more read of the ledger before its 422.

## Independent check
With real processes, the second turn was repeated at another gateway while the revived response ran and after it had ended, and got the same
answer. Eight changes to the request each got 422. A change of `cache_salt` alone, which affects no token, is answered as a repeat.
