# Bug 1003: `cells forget` beside a directory of release 0.2 lost totals in silence

## How it showed
An independent check of the operator's tools forgot a cell during an upgrade. The command spoke only of its latest use. In our repeat, `usage` fell from 30 chats to 13, with no warning.

## Cause
That directory keeps no copy of a cell's totals, and records no gap. The command took both for granted.

## Fix
The only copy of those totals is lost with the cell, so nothing can save them. The command now says so before it asks, and itself records the gap in every cell that answers, so that `usage` names the days that are short.
Refusing until the directory is upgraded was not built: it would save nothing, and would lengthen an outage.

## Test
`a_surviving_cell_is_told_that_every_day_since_its_first_may_be_short`. No test in CI runs the release's program, so the whole command was checked beside it only on real processes.
