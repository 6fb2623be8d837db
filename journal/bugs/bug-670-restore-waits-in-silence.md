# Bug 670: `restore` waits in silence for a server that has its old ledger

## How it showed
An independent check of the operator's tools found it. Only the anchors' logs said to run `anchors recover`.

## Cause
`join` did not look for a ledger, and the wait gave no reason.

## Fix
`join` refuses and names `anchors recover`. The waits for anchors print their reason (`setup/waiting.rs`).

## Test
`a_stopped_server_that_still_has_its_ledger_does_not_join_a_restore`
