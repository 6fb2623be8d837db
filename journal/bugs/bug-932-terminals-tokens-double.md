# Bug 932: terminals' tokens doubled when a cell was added again

## How it showed
An independent check of the operator's tools removed a cell and added its cluster again. The list of terminals then showed 792 tokens for 559.

## Cause
The other cells had taken over its counts under its former number, and it still had them as its own.

## Fix
As it is enrolled under a new number, it credits them to the former one. Copies of such a count are counted once.

## Test
`a_cell_that_is_added_again_counts_its_terminals_tokens_as_those_that_it_handed_over`.
