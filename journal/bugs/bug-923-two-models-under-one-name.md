# Bug 923: two models answered under one name

## How it showed
An independent check of the operator's tools added a cell with another model under the first one's name. One request and seed got two texts.

## Cause
Cells were compared by their models' names only.

## Fix
The directory compares fingerprints when a cluster is added, and again before it lets it serve. `draftmesh model` compares the cells that it leaves alone. A change of model to a file of the same name is [bug 1010](bug-1010-one-name-gives-two-models-during-a-change.md).

## Cost
A new cell waits while every cell of its name is down, until one returns or all are forgotten.

## Test
`a_cluster_whose_model_has_the_name_of_another_is_not_added`.
