# Bug 662: a cancellation that overtakes its own request cancels nothing

This is open. The known issues of 0.2 listed it. A request with no `Idempotency-Key` gets 503 while one attempt is unanswered, the gateway cancels it, and that attempt is admitted afterwards. It costs compute and the key's quota.

## Cause
Cancelling a stream that the ledger does not know leaves no record.

## What is left to try
Under ledger version 21, a heartbeat's cancellation of an unknown stream could leave a tombstone. A heartbeat names no account to charge, so those tombstones need a bound of their own. That has not been tried.

## Test
`a_hang_up_that_overtakes_its_request_still_cancels_it` is expected to fail.
