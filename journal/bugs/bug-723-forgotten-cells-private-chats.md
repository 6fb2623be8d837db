# Bug 723: a forgotten cell's private chats reached peers

## How it showed
An independent check of the known issues forgot a cell and then replaced the directory. The next turns of four private chats ran as open.

## Cause
Only a cell that was removed handed its records over. A forgotten one left them in the directory alone.

## Fix
`cells forget` hands over the directory's records before it commits, and fails if no other cell takes them. If the directory has never read the cell, it records that chats were lost, and every continued chat runs as private for a day. [The design](../what-a-cell-can-know.md) has the options.

## Cost
The other cells take all of the directory's private chats, since it does not know where each ran. After the loss of both a cell and the directory, peers draft only first turns for a day.

## Test
`a_forgotten_cells_keys_and_private_chats_outlast_the_directory` and `every_chat_is_private_after_a_cell_and_the_directory_are_lost_together`.
