# Bug 968: one cell's recovery opens a private service to peers

## How it showed
An independent check of the cells found it. While one anchor of a cell was down, the other two restarted with `--privacy private`, and drafting stopped in both cells. Those two were lost, and `anchors recover` ran on the survivor. Peers then drafted again, even in the other cell, although no setting had changed. The recovery's list of losses did not mention it.

## Cause
`Ledger::note_cells_access` and `AccessRelay::record` overwrite a cell's entry with whatever that cell says now, even if its ledger has been replaced by one that never knew of the level.

## Fix
No fix has been tried yet.

## Test
`a_cells_level_outlasts_its_recovery_from_a_disk_that_never_knew_of_it` shows it, and is expected to fail.
