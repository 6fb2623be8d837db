# Bug 707: a new cluster founded a second service with the same keys

## How it showed
An independent check of sites replaced the directory, and added a new cluster to it first. The old cell could then not be added, but went on serving. `secrets revoke` succeeded, and the key still worked there.

## Cause
A directory with no cells took any cluster for the first cell of a new service.

## Fix
A secrets folder knows which cluster or service it was copied from (`Folder::origin`). A new directory takes only that cluster first, or one that a directory has enrolled.

Remembering the failed `cells add`, and failing `revoke` from then on, would have missed an operator who never tries to add the old cell. A folder that was copied by hand before any founding has no origin, and is not checked.

## Cost
A folder may have one more file, `origin.json`.

## Test
`a_directory_with_a_services_secrets_takes_no_new_cluster_before_a_cell_of_that_service`.

## Still open
A directory whose folder was copied by hand before any founding takes a new cluster first. `a_directory_whose_secrets_were_copied_by_hand_takes_no_new_cluster_before_a_cell` shows it, and is expected to fail.
