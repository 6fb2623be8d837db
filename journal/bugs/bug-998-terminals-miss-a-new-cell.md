# Bug 998: joined terminals did not hear of a new cell

## How it showed
An independent check of the operator's tools added a cell, and lost the first one within 15 s. Its terminals never dialled the new cell.

## Cause
An anchor told its peers of other cells once, when the layout changed. It leaves out cells that the census lacks, and the census often came later.

## Fix
It tells them again whenever a serving cell that they have not heard of is in the census.

## Cost
None.

## Test
`joined_peers_hear_of_a_new_cell_whenever_the_census_comes_to_include_it`.
