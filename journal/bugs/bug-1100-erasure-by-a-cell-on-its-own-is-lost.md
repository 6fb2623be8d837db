# Bug 1100: an erasure that a cell confirmed on its own was lost

## How it showed
An independent check of the cells recovered the first cell from an image of before `cells init`, while the directory was paused.
The cluster served on its own, and answered 204 to the erasure of idempotency keys whose replies were in the second cell. Once it was a cell again, repeats of those requests got the replies.

## Cause
A cluster on its own knows of no other cell, so it only leaves a tombstone in its own ledger.
When the directory reads the cell again, `ImportRecords` keeps the claim that the stream already has. No request reaches the tombstone, and nothing tells the second cell to erase the reply.

## What was tried
Under ledger version 21, the reading moved each such claim to the cell that was being read. A repeat then got 410, but the second cell still kept the reply.
That hides the text without erasing it, so the change was not kept. A cell's inventory also lists tombstones and replies alike, so the same rule would replace a reply with one that the cluster had generated a second time.

Carrying erasures over would need an inventory that tells them from replies, and a directory that remembers each one while the other cell is down. That was not built.

## Fix
The cluster [no longer serves on its own](../one-way-enrolment.md), so the erasure gets 503 until it can reach the reply's cell.

## Cost
The recovered cell serves nothing until the directory has reached it, and a script that recovers an ordinary cluster needs `--never-a-cell`.

## Test
`an_erasure_is_confirmed_only_once_it_can_reach_the_cell_that_has_the_reply` and `a_whole_image_from_before_the_service_is_recovered_only_as_a_cell`.
