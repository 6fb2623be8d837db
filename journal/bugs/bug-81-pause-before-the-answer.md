# Bug 81: a reply was lost if its gateway was paused while the stream was being opened

## How it showed
An independent check paused a gateway for longer than `--grace`, just after sending it twelve requests with an `Idempotency-Key`.
Two got 503 when it woke. Their repeats got `stream_cancelled`, although those clients had never left.

## Cause
The ledger had started the streams, but the gateway's wait for the answer ran out during the pause. So it never followed them, and
did not revive them.

## Fix
While it waits for the answer, the gateway looks at the clock four times a second. A gap of over a second shows that it was paused
(`upstream/pauses.rs`). It then revives the stream if that has been abandoned meanwhile, and asks again if its wait ran out during the
pause or just after it.

A gateway that is cut off at that moment still answers 503 within 5 s. If its client then reaches no gateway within `--grace`, a
stream that had been started is abandoned, as for any client that has left.

## Test
`a_request_whose_gateway_is_paused_before_the_answer_gets_its_whole_reply`, in the gateway.

## Independent check
Streamed chats, three choices, and stored and unstored responses were opened around a pause of 9 s with `--grace 2s`, also with a second pause
and with an anchor's restart, and all came whole. Pauses of 3.5 and 4.5 s still lost replies, since only a wait that overran its limit by a second was
taken for a pause (`a_request_also_survives_a_short_pause_before_the_answer_if_the_grace_is_shorter_still`). They no longer do. With real processes, 144 requests that were
sent just before pauses of 4 and 9 s all came whole.
