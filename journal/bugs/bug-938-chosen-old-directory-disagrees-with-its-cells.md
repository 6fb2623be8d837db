# Bug 938: a rolled-back directory that is chosen disagrees with its cells (open)

## How it showed
An independent check of the fixes to the ledger found it. Only the directory went back to images, and the operator ran `anchors choose`, as `status` advised. A later key still worked, but could be neither listed nor revoked. In another run, 9 of 16 private chats went on as open, and 8 of 16 requests with an Idempotency-Key ran again.

## Cause
`accept_loss` only begins a timeline. The directory keeps its ledger's id, so it does not read its cells again as it does after a recovery.

## What was tried
No fix was tried.

## Test
It has none.
