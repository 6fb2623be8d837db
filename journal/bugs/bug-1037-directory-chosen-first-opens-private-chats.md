# Bug 1037: a rolled-back service opened private chats if its directory was chosen first

## How it showed
An independent check of the operator's tools rolled a whole service back, and ran `anchors choose` on the directory and then on each cell. Peers drafted private chats' later turns.

## Cause
A directory ignored the command's note that records might be lost, since it would get them from its cells. But it read the cells before they had their own notes.

## Fix
A directory now takes the note as any ledger does, since it cannot tell whether its cells were rolled back too. It costs peers' drafts of later turns for a day, even if they were not.

A directory that was recovered or replaced got no such note, and had the same leak. So a directory now makes the note itself, whenever it reads a cell that has served. Reading the cell again after its `choose` would have cost less, but the other cells serve open turns until then.

## Test
`a_rolled_back_directory_that_is_chosen_lists_every_key_that_works_and_opens_no_chat` and `a_chat_stays_private_if_a_new_directory_reads_cells_that_were_rolled_back`.
