# Bug 927: an interrupted restore later overwrites a live server

## How it showed
An independent check of the operator's tools found it. The pilot had served, grown to three and changed its model. The same command then deleted the model and reset the list of anchors.

## Cause
A stale `unfinished-restore` skipped the checks for a ledger and a live cluster.

## Fix
A repeated run no longer skips them, and refuses here with nothing changed.

## Test
`a_restore_that_was_never_finished_does_not_undo_a_pilots_growth`
