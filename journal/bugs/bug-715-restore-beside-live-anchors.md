# Bug 715: `restore` founded a second cluster beside serving anchors

## How it showed
An independent check of the operator's tools found it. A key that the first cluster had revoked worked in the second.

## Cause
`restore` did not look for servers that had joined after the backup. The first fix listened for their calls, but missed one that hung up on a revoked certificate. It also did not listen while an anchor with no ledger ran, since that calls too.

## Fix
It asks the members that the backup, a surviving folder or the command names. It then always listens, as does each `join` of a restore (`setup/old_cluster.rs`). A call says whether it comes from a ledger. A node that refuses our certificate first shows its own, which proves a later revocation.

`restore --secrets` has no settings that give its machine's address. So it listens at each member's address that the machine has, and on the port of each member that goes by a name.

## Cost
Each of those commands waits 2 s.

## Test
`a_pilots_backup_is_not_restored_beside_the_servers_that_joined_later`, `no_secrets_folder_is_restored_on_a_server_that_unlisted_anchors_are_calling` and `unlisted_anchors_are_noticed_beside_an_empty_one_and_after_a_revocation`

## What is still open
A cluster that has no address in common with the backup, any folder or the new machines cannot be found: no message passes between the two, so it looks exactly like one that is lost.
`restore` then founds a second cluster. `a_backup_is_not_restored_beside_a_live_cluster_that_shares_no_address_with_it` shows that, and is expected to fail.
