# Bug 1051: a cell that was recovered from an old image never rejoined

## How it showed
An independent check of the operator's tools recovered a directory, later replaced it, and then recovered a cell from an image older than both. `cells list` called the cell serving, but its chats got 503, and `cells add` did not help.

## Cause
A cell passes only to a generation of the directory that has replaced its own. A new directory knew only of the generation just before it, and `cells add` overrode the rule only while the directory had cells left to read.

## Fix
Cells keep the list of generations that their directories have replaced, and a directory takes that over with their other records. The cell then rejoins by itself.

No cell has such a list from release 0.2. So `cells add` now also takes a cell back if its layout is of an earlier generation, and `cells list` names a cell that obeys another directory.
The directory does not take that step by itself, since revisions do not order two rival recoveries. The list costs at most 1 KiB in each cell.

## Test
`a_cell_rejoins_from_an_image_that_is_older_than_the_last_two_directories` and `a_serving_directory_takes_a_cell_back_from_an_unknown_generation_only_if_that_was_earlier`
