# Bug 930: a failed change of model says that nothing was changed (open)

## How it showed
An independent check of the operator's tools stopped one server of cell-1, and ran `draftmesh model`. The command changed cell-0, and then failed with "nothing was changed". The default cells were left with two models.

## Cause
`change_target` first contacts a cell's anchors when that cell's turn comes, and the message is written for a single cluster.

## What was tried
No fix has been built. What is left to try is to check every cell before the first is changed, and to name the changed cells after a later failure.

## Test
`a_change_of_model_that_says_that_nothing_was_changed_has_changed_no_cell` is expected to fail.
