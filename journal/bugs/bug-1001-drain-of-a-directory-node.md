# Bug 1001: `anchors drain N --directory` said that the node was not in the cluster

## How it showed
An independent check of the operator's tools ran it as the manual of cells describes.

## Cause
A drain changes an anchor's entry in the state, and a node of the directory has none.

## Fix
Such a node has nothing to drain, so the command succeeds at once, as it does for a witness.

## Test
`a_running_cluster_becomes_the_first_cell_and_loses_nothing` now drains and resumes one.
