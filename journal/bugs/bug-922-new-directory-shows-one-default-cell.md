# Bug 922: a new directory sent `default` to another model

## How it showed
An independent check of the operator's tools replaced the directory through a cell of another model, under load. For a moment that cell answered `default`, and the default model got 404.

## Cause
Until it had read that cell, the new directory's layout listed only it, as a default cell, and both the cell and the gateways took that layout.

## Fix
A cell goes by its former layout until the new directory has read it and sent it a copy. Gateways keep their layout rather than take such a fragment. The directory takes each cell's stage and default from the latest layout that any cell has, so a recovery no longer undoes orders.

## Test
`a_cell_obeys_its_former_orders_until_a_new_directory_has_read_it` and `a_recovered_directory_learns_from_the_cells_the_orders_that_it_has_lost`.
