# Bug 643: an erased key of a cell yet to come started a stream

## How it showed
It was a known issue of version 0.2. An independent check of the cells got 204 for the erasure, added the cell, and got 200.

## Cause
A gateway took any cell that was not listed for one that had gone.

## Fix
Starting or erasing under such a key gets 400, once the gateway knows that its layout is the latest.

## Test
`a_key_that_names_a_cell_yet_to_come_is_refused_and_never_reported_as_erased`.
