# Bug 639: a forgotten cell's key got a second reply

## How it showed
It was a known issue of version 0.2. An independent check of the cells showed it: a repeat got 410 after `cells forget`, and 200 once the directory had been replaced.

## Cause
Only the directory's claims stood in for the cell's tombstones.

## Fix
They are handed to the other cells as tombstones, as in [bug 723](bug-723-forgotten-cells-private-chats.md).

If the cell and the directory are lost together, no copy is left. The only cure would be to refuse every new key for 45 minutes, so `cells forget` says that such keys can get a new reply before it asks.

## Cost
`cells forget` needs another cell that answers.

## Test
`a_forgotten_cells_keys_and_private_chats_outlast_the_directory` and `a_cell_is_not_forgotten_while_no_other_can_take_over_its_records`.

## Still open
A key gets a second reply if its cell and the directory's disks are lost together. `a_key_gets_no_second_reply_after_its_cell_and_the_directory_are_lost_together` shows it, and is expected to fail.
