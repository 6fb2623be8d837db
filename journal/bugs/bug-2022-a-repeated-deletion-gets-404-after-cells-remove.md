# Bug 2022: a repeated deletion gets 404 after `cells remove` (open)

**Found by** an independent check of the cells.

**How it shows.** A response is deleted, and its cell is removed. Deleting it again gets 404, although a repeat should succeed for half an hour. Nothing can be read, so only the status is wrong.

**Cause.** The cell hands its tombstones over, but a gateway looks for none if an id's cell has left the layout (`service/locating.rs`).

**Cure to try.** Ask for the tombstone, or let the deletion of any id of a removed cell succeed.

**Test.** `a_response_can_be_deleted_again_after_its_cell_has_been_removed`, expected to fail.
