# Bug 735: a site that was cut off ignored `cells default`

## How it showed
An independent check of sites saw the command succeed, and the site go on answering `default` with the former model.

## Cause
The command waited for no cell.

## Fix
It succeeds only once every cell has the new layout, and otherwise names those that do not.

## Cost
While a cell is down the command fails, although it takes effect in the others.

## Test
`a_choice_of_default_cells_fails_until_every_cell_has_heard_of_it`.
