# Bug 715: `restore` founded a second cluster beside serving anchors

## How it showed
An independent check of the operator's tools found it. A key that the first cluster had revoked worked in the second.

## Cause
`restore` did not look for servers that had joined after the backup. The first fix listened for their calls, but missed one that hung up on a revoked certificate. It also did not listen while an anchor with no ledger ran, since that calls too.

## Fix
It asks the members that the backup, a surviving folder or the command names. It then always listens, as does each `join` of a restore (`setup/old_cluster.rs`). A call says whether it comes from a ledger. A node that refuses our certificate first shows its own, which proves a later revocation.

`restore --secrets` has no settings that give its machine's address. So it listens at each member's address that the machine has, and on the port of each member that goes by a name.

## Cost
Each of those commands waits at least 2 s.

## Test
`a_pilots_backup_is_not_restored_beside_the_servers_that_joined_later`, `no_secrets_folder_is_restored_on_a_server_that_unlisted_anchors_are_calling` and `unlisted_anchors_are_noticed_beside_an_empty_one_and_after_a_revocation`

## An attempt to find every live cluster
The claim was that a cluster which has no address in common with the backup, any folder or the new machines cannot be found.

- **The backup has more addresses than its members'.** The gateways' certificate names the hosts that patrons use, and the manual has a growing pilot point that name at its new servers. `restore` now asks those too. That refutes the claim for the documented way of growing.
- **The live cluster could go on dialling its removed members.** That reaches a restore under an old name, and none under a new one. It would also dial for ever machines that have been put to other uses.
- **A restore under new names could be refused.** But a cluster is lost most completely when its site is, and the names then change. The operator would give whatever flag lifts the refusal in both cases, since they believe the cluster lost in both.
- **Terminals know the live addresses**, but they dial only those, and a restore must not believe them.
- **A lease from an outside service** would work, but a library's cluster has no such service, and would stop whenever it failed.

So the claim stands for the rest: with no path between them, a live cluster sends what a destroyed one sends. What can be removed is the harm. The second cluster has another id, so no node of the first follows it, and it revives [no key unasked](bug-1350-restore-revives-revoked-keys.md).

`a_backup_is_not_restored_beside_a_live_cluster_to_which_only_the_patrons_name_leads` and `a_restore_beside_a_live_cluster_that_it_cannot_find_revives_no_key_unasked_and_harms_nothing` test these.
