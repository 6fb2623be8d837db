# Bug 968: one cell's recovery opens a private service to peers

## How it showed
An independent check of the cells found it. While one anchor of a cell was down, the other two restarted with `--privacy private`, and drafting stopped in both cells. Those two were lost, and `anchors recover` ran on the survivor. Peers then drafted again, even in the other cell, although no setting had changed. The recovery's list of losses did not mention it.

## Cause
The directory and the other cells overwrote a cell's entry with whatever that cell said last, even if its ledger had been replaced by one that never knew of the level.

## Fix
Each setting of each cell now has [a revision that only an operator's edit raises](../what-peers-may-have.md#when-a-cell-goes-back-to-an-old-copy). The directory and the cells merge their whole records in both directions, so the recovered cell gets its level back.

## Cost
After any start, a cell's anchor gives peers nothing until a directory that has read every cell has reached it. That takes about a second, or as long as the directory is down, when new streams are private anyway.

## Test
`a_cells_level_outlasts_its_recovery_from_a_disk_that_never_knew_of_it`, `a_recovered_cell_gets_its_level_back_from_another_although_the_directory_was_lost_too`, and over generated histories,
`a_choice_outlasts_any_rollbacks_that_leave_one_record_of_it_and_gives_way_to_an_edit`.
