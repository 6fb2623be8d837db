# Bug 978: a cluster with a witness could not become a cell

## How it showed
An independent check of the operator's tools found that `cells init` ended with "the link is closed" at the witness's address, and so did the replacement of a lost directory. Version 0.2 did not have the bug.

## Cause
The fix of bug 644 asked every address that the cluster does not list as an anchor which cluster it is in. A witness takes no such link.

## Fix
An address that gives no answer is passed over, as it was in 0.2. One that answers for another cluster is still refused.

## Cost
If an operator names two clusters and one of them is down, the other is added.

## Test
`a_cluster_is_added_although_one_of_its_addresses_has_no_anchor`.
