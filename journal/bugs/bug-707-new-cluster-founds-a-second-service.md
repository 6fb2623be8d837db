# Bug 707: a new cluster founded a second service with the same keys

## How it showed
An independent check of sites replaced the directory, and added a new cluster to it first. The old cell could then not be added, but went on serving. `secrets revoke` succeeded, and the key still worked there.

## Cause
A directory with no cells took any cluster for the first cell of a new service.

## Fix
A secrets folder knows which cluster or service it was copied from (`Folder::origin`). A new directory takes only that cluster first, or one that a directory has enrolled.

Remembering the failed `cells add`, and failing `revoke` from then on, would have missed an operator who never tries to add the old cell.

The first fix did not check a folder that was copied before any founding. Nothing in one can show whether a service has used the secrets since, so its directory now takes only a cell that was enrolled before. The error names `secrets copy`, as the manual always did.

## Cost
A folder may have one more file, `origin.json`. A first directory can no longer be started from a folder that no cluster has used.

## Test
`a_directory_with_a_services_secrets_takes_no_new_cluster_before_a_cell_of_that_service` and `a_directory_whose_secrets_were_copied_by_hand_takes_no_new_cluster_before_a_cell`.
