# Bug 1101: a page that a cell saved on its own was lost

## How it showed
An independent check of the cells recovered the first cell from an image of before `cells init`, while the directory was paused. The cluster served on its own, and answered 204 to a change of the chat page.
Once it was a cell again, the change was gone if the service's page had a higher revision. If the revisions were equal, gateways served different pages under one revision.

## Cause
The directory, the cells and the gateways take a page only if its revision is higher than their own.
The recovered cluster counts on from the revision in its image, so its revisions say nothing about which page was saved last.

## What was tried
Under ledger version 21, the reading gave the cell's page a revision above the service's whenever the two differed. Both tests of this bug then passed.
But a cell that had saved nothing put the old page from its image back in the whole service, and so lost every change since. That is the more common case, so the change was not kept.

The directory cannot tell those two cases apart, because a page records only its revision.

## Fix
The cluster [no longer serves on its own](../one-way-enrolment.md), so only the directory ever numbers a service's pages.

## Test
`a_page_is_confirmed_only_once_it_can_reach_every_cell_whatever_the_services_revision`. `the_page_in_a_cells_old_image_gives_way_to_the_services` is the test that the first attempt failed.
