# Bug 950: `doctor` passed although the secrets folder's disk was full

## How it showed
An independent check of the operator's tools found it. That server could record no revocation and take no new certificates.

## Cause
`doctor` checked only the ledger's disk, and `/etc` may be on another.

## Fix
It also writes and syncs a file in the secrets folder.

## Cost
None.

## Test
`a_secrets_folder_that_cannot_be_written_is_a_fault`
