# Bug 904: the JavaScript transport could not send a streamed request whose upload took over 10 s

An independent check of the clients found it, with 420 kB at 256 kbit/s. Every attempt was aborted, where the stock SDK was served in 13 s.

## Cause
`fetch` does not say how far an upload has got, so the transport counted the upload as the gateway's silence.

## Fix
Once every gateway has failed, an attempt also gets time for its body, at 2 kB/s, up to the 30 s that a gateway allows. Giving that time at once would have slowed every failover of a long chat.
The chat page had the same mistake. It has only one gateway, so it allows that time at once. No test covers the page's part.

## Cost
Such a request first loses 10 s on each gateway.

## Test
`our_fetch_sends_a_body_that_takes_longer_than_a_gateway_may_be_silent`.
