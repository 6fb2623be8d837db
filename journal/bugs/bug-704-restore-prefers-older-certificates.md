# Bug 704: `restore` prefers an older folder's certificates

## How it showed
An independent check of the operator's tools found it. A stolen certificate that was revoked before the backup worked again.

## Cause
A surviving folder's certificates always won over the backup's.

## Fix
Those with the later revocation are kept.

## Test
`the_backups_revocation_and_privacy_hold_against_an_older_folder`
