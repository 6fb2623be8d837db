# Bug 925: a cell invited from the directory lacked the service's privacy

## How it showed
An independent check of the operator's tools found it. Every anchor was private, but terminals drafted chats in a cell that was invited from a machine of the directory.

## Cause
`cells invite` passed on only the inviter's settings file, and only the cells that were listed counted. The first fix made one cell's restriction bind the others, so the new cell opened at `cells forget 0` instead.

## Fix
A cell [keeps the choice of one that has left](../what-peers-may-have.md#when-the-strict-server-is-gone). The directory commits each cell's too, and passes it to a cell that is added after the last one was lost. An invitation writes it into the new server's settings.

## Cost
The directory commits one entry for each change of those settings.

## Test
`a_cell_invited_from_the_directory_stays_private_once_the_first_cell_is_forgotten`, `a_forgotten_cells_level_holds_until_an_anchor_restarts_with_a_changed_setting` and `a_cell_that_is_added_after_the_only_one_was_lost_inherits_its_level`
