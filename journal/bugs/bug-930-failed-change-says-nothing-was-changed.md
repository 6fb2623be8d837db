# Bug 930: a failed change of model said that nothing was changed

## How it showed
An independent check of the operator's tools stopped one server of cell-1, and ran `draftmesh model`. The command changed cell-0, and then failed with "nothing was changed". The default cells were left with two models.

## Cause
`change_target` first contacted a cell's anchors when that cell's turn came, and the message was written for a single cluster.

## Fix
`model` and `draft-model` reach every anchor of every cell first. If a later cell still fails, the error names the cells that were changed and those that were not.

## Cost
One more link to each anchor.

## Test
`a_change_of_model_that_says_that_nothing_was_changed_has_changed_no_cell` and `a_failure_in_a_later_cell_names_the_cells_that_were_changed`
