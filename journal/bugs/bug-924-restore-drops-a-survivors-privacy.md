# Bug 924: a restore drops a surviving server's privacy

## How it showed
An independent check of the operator's tools found it. Two servers were made private after the backup. After the restore, terminals drafted chats.

## Cause
`join` always wrote the inviter's settings.

## Fix
Where two copies of the settings meet, the stricter restriction holds (`setup/restrictions.rs`). One that is kept by mistake costs some speed.

## Test
`what_only_a_witness_knows_is_kept_and_listed_and_can_be_revoked` checks that a joining machine keeps its privacy.
