# Bug 952: `model --cell` changed one cell of an order that could never finish

## How it showed
An independent check of the operator's tools found it by reading. With `--cell 0,1`, where cell-1 was the only default cell, the command changed cell-0 before it found that cell-1 could not be drained.

## Cause
It checked only the first cell for being the only default one.

## Fix
It checks the first default cell, wherever that comes.

## Cost
None.

## Test
`the_only_default_cell_is_refused_at_once_although_another_comes_first`
