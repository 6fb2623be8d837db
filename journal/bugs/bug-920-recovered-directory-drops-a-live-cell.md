# Bug 920: a recovered directory dropped a live cell

## How it showed
An independent check of the operator's tools recovered the directory from a copy that knew only a cell which had since been removed, forgot that one, and added a live cell. The other live cell was never listed: its keys got second replies, and `revoke` missed it.

## Cause
A cluster that an earlier generation had enrolled, but that the layout lacked, was added as a newcomer. It took the number of the other cell, so its own layout added nothing.

## Fix
It keeps its number and is read as a cell that has served, so its layout names the others. A directory that has forgotten its last cell unread takes no new cluster before such a cell.

## Cost
If every cell really is lost, and the directory has been recovered too, the service must be restored from a backup.

## Test
`a_recovered_directory_that_knows_no_living_cell_takes_the_service_over_through_one_that_it_missed`.
