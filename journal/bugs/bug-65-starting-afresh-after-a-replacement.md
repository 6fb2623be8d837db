# Bug 65: starting afresh failed once a founder had been replaced

## How it showed
An independent check replaced one of the first three servers with one of another name, and later followed the runbook for starting afresh. With the data
already erased, `anchors found` waited for the retired server, or founded a ledger that had its address.

## Cause
`found` took the members from the anchors' settings, which name the servers that `init` was given and are never updated.

## Fix
Each anchor keeps the present members' addresses in its secrets folder. If that list has any anchor that `found` was given, the command waits for all
on the list and founds the cluster with them, each under the number that it reports. An anchor that only the settings name is included if it answers and has
never been in a cluster. An anchor that once joined is not marked as a founder, since the others would then dial the address that their settings have for its number.

## Test
- `starting_afresh_founds_the_cluster_with_a_replacement_and_not_with_the_server_it_replaced`
- `starting_afresh_works_if_the_replacement_has_the_old_servers_number`

## Cost
Founding again now waits for every former member, and not only for those that will vote. The command says how to leave one out.

## Independent check
An independent check repeated the case, and read how `found` chooses the members. It found nothing.
