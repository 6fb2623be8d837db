# Bug 727: the JavaScript transport ended normally when its attempts ran out

An independent check of the clients found it, by pausing every gateway in mid-reply.

## Cause
The transport ends a silent attempt by aborting it, so its last error was an `AbortError`. Both SDKs take that for the caller's own abort, and end the loop with no error.

## Fix
Every error with which the transport gives up passes through `lastError`, which lets an `AbortError` out only if the caller closed the call. It costs nothing.

## Test
`our_transports_raise_an_error_if_their_gateway_stays_silent`.
