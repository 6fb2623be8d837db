# Bug 977: a restore overwrote the only operator key that worked

## How it showed
An independent check of the operator's tools found it. The key had been replaced after the backup. After the restore every server had the revoked one, and `status` failed.

## Cause
`join` always wrote the inviter's `operator-key`.

## Fix
It keeps a key that is in force, and sets aside one that it knows nothing of as `operator-key.former`. `restore` says so if its own server's key is revoked.

## Cost
None.

## Test
`a_surviving_server_keeps_the_operator_key_that_has_replaced_the_backups`
