# Bug 713: a server that missed a revocation of certificates replaces the backup

## How it showed
An independent check of the operator's tools found it. After a restore, the revoked certificate worked.

## Cause
The comparison with the earlier backup overlooked revocations of certificates.

## Fix
Every field is compared or carried over (`setup/earlier_backup.rs`), so such a backup is refused.

## Test
`certificates_give_way_only_to_a_later_revocation_or_a_later_issue_with_all_their_names`
