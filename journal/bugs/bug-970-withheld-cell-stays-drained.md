# Bug 970: a cell that was drained for its model's name stays drained under a new directory

## How it showed
An independent check of the cells found it. A cell was drained because it had other weights under another cell's model name. The directory was replaced, and the clash was then ended. The cell did not serve again by itself, as it does under the first directory.

## Cause
Only the directory's `Models::withheld` says why the cell was drained, and a new generation starts without that. It inherits the stage from the cells, and takes it for an operator's order.

## Fix
The directory has the cell commit why it is drained, and a new generation reads that before it imports the cell. The note is cleared when the cell is resumed, or an operator drains it. The layout would have been the natural place, but release 0.2.0 must be able to read that.

At first the note followed the drain, so a directory that was lost between the two still left the cell drained. The cell now commits the note before the directory commits the drain.

## Cost
One commit in the cell at each such change.

## Test
`a_cell_serves_again_once_its_namesakes_have_its_weights_although_the_directory_was_replaced` and `a_cell_serves_again_although_the_directory_was_lost_as_soon_as_it_had_drained_that_cell`.
