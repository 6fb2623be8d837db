# Bug 953: a backup in a removed cell left out later cells

## How it showed
An independent check of the operator's tools found it by reading. Such a backup had the latest keys, but lacked later cells' totals and addresses, with no warning.

## Cause
`backup` took the list of cells from its own cluster, which is no longer told of changes.

## Fix
It asks the directory too, and takes the later layout.

## Cost
Up to a few seconds while the directory is silent.

## Test
`a_backup_in_a_removed_cell_covers_the_cells_that_were_added_later`
