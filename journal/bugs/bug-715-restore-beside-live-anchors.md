# Bug 715: `restore` founds a second cluster beside serving anchors

## How it showed
An independent check of the operator's tools found it. A key that the first cluster had revoked worked in the second.

## Cause
`restore` did not look for servers that had joined after the backup.

## Fix
It also asks the members that a surviving folder or the command names, and listens for anchors that dial this server (`setup/old_cluster.rs`). Listening adds a short wait.

## Test
`a_pilots_backup_is_not_restored_beside_the_servers_that_joined_later`

## Still open
A live anchor at an address that nothing records is missed if it also refuses the backup's certificate, or if another anchor answers with no ledger. This was found by reading, and has no test.
