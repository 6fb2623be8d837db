# Bug 1100: an erasure that a cell confirmed on its own is lost

This bug is open.

## How it showed
An independent check of the cells recovered the first cell from an image of before `cells init`, while the directory was paused.
The cluster served on its own, and answered 204 to the erasure of idempotency keys whose replies were in the second cell. Once it was a cell again, repeats of those requests got the replies.

## Cause
A cluster on its own knows of no other cell, so it only leaves a tombstone in its own ledger.
When the directory reads the cell again, `ImportRecords` keeps the claim that the stream already has. No request reaches the tombstone, and nothing tells the second cell to erase the reply.

## What was tried
Under ledger version 21, the reading moved each such claim to the cell that was being read. A repeat then got 410, but the second cell still kept the reply.
That hides the text without erasing it, so the change was not kept. A cell's inventory also lists tombstones and replies alike, so the same rule would replace a reply with one that the cluster had generated a second time.

A fix needs an inventory that tells erasures from replies and from expired replies, and a command with which the directory has another cell erase a stream.
The directory would also have to remember each such erasure while that cell is down. That design has not been built.

## Test
`an_erasure_that_a_cell_confirmed_on_its_own_reaches_the_cell_that_has_the_reply`, in `crates/anchor/tests/cells/changes_on_its_own.rs`, is expected to fail.
The test beside it makes the same erasure after the directory has taken the cell back, and passes.
