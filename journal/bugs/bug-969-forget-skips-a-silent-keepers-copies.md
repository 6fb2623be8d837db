# Bug 969: `cells forget` never reads the spare copies of a cell that is down

## How it showed
An independent check of the cells found it. A cell and the directory were lost. The cell that had the copies of the lost cell's claims was down during `cells forget`, and then returned with its disks. Four of four repeated idempotency keys got a second reply. With that cell up they got 410.

## Cause
`hand_over::forget` calls `spare_copies::recover` only for the cells that answer, and the later import of a cell does not read its copies.

## Fix
Every cell's copies are read before the directory answers a gateway. `cells forget` reads those of the cells that have been imported, and a later import reads the rest. Each step commits only if the layout has not changed since it looked, so they cannot miss each other.

That still missed a copy if the directory was lost again, and its successor read the keeper before the cell that knew of the loss. So an import that may bring news of a loss also reads the copies of the cells that were imported before it.
It skips one that has fallen silent, since that one could not be forgotten until another had been read. The keys of which it has the only copies then get 503, like any other whose copy is missing, unless the operator has accepted repeats.

Making `forget` wait for every other cell would have been simpler, but two lost cells would then each wait for the other.

## Cost
`forget` of an unread cell fails while a cell that has been read is silent. It names that cell, which can be started or forgotten first.

## Test
`a_key_gets_no_second_reply_although_the_cell_with_its_copy_was_down_when_its_own_was_forgotten` and `a_cell_is_not_forgotten_unread_while_one_that_has_been_read_is_silent`.
`a_key_gets_no_second_reply_although_a_later_directory_reads_its_copy_before_it_hears_of_the_loss` covers the second loss.
