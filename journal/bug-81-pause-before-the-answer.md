# Bug 81: a reply was lost if its gateway was paused while the stream was being opened

## How it showed
An independent check paused a gateway for longer than `--grace`, just after sending it twelve requests with an `Idempotency-Key`.
Two got 503 when it woke. Their repeats got `stream_cancelled`, although those clients had never left.

## Cause
The ledger had started the streams, but the gateway's wait for the answer ran out during the pause. So it never followed them, and
did not revive them.

## Fix
A wait that ends over a second later than its limit shows that the gateway was paused. The gateway then asks again, and revives
the stream if it has been abandoned meanwhile.

A gateway that is cut off at that moment still answers 503 within 5 s. If its client then reaches no gateway within `--grace`, a
stream that had been started is abandoned, as for any client that has left.

## Test
`a_request_whose_gateway_is_paused_before_the_answer_gets_its_whole_reply`, in the gateway.
