# Bug 937: two cells that were added together gave one name to two models

## How it showed
An independent check of the fixes to backups and cells found it. Two `cells add` at once both succeeded, with different weights under one new name.

## Cause
`model_names::check` skipped cells that were joining, and was not atomic with `Promote`.

## Fix
The command that adds a cell also records its model, by the rule of [bug 936](bug-936-restarted-cell-has-other-weights.md), so the second one fails.

## Cost
None.

## Test
`of_two_cells_that_are_added_together_only_the_first_gives_a_name_its_model`.
