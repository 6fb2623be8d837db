# Bug 1101: a page that a cell saved on its own is lost

This bug is open.

## How it showed
An independent check of the cells recovered the first cell from an image of before `cells init`, while the directory was paused. The cluster served on its own, and answered 204 to a change of the chat page.
Once it was a cell again, the change was gone if the service's page had a higher revision. If the revisions were equal, gateways served different pages under one revision.

## Cause
The directory, the cells and the gateways take a page only if its revision is higher than their own.
The recovered cluster counts on from the revision in its image, so its revisions say nothing about which page was saved last.

## What was tried
Under ledger version 21, the reading gave the cell's page a revision above the service's whenever the two differed. Both tests of this bug then passed.
But a cell that had saved nothing put the old page from its image back in the whole service, and so lost every change since. That is the more common case, so the change was not kept.

The directory cannot tell those two cases apart, because a page records only its revision. A fix needs each cluster to record whether its page was saved since its last recovery, and to report that in its inventory.
It also needs a rule for when the service has saved a page in the same period. That design has not been built.

## Test
In `crates/anchor/tests/cells/changes_on_its_own.rs`, `a_page_that_a_cell_saved_on_its_own_replaces_one_with_a_higher_revision` and `a_page_that_a_cell_saved_on_its_own_replaces_one_with_the_same_revision` are expected to fail.
`the_page_in_a_cells_old_image_gives_way_to_the_services` passes, and is the test that the attempt failed.
