# Bug 969: `cells forget` never reads the spare copies of a cell that is down

## How it showed
An independent check of the cells found it. A cell and the directory were lost. The cell that had the copies of the lost cell's claims was down during `cells forget`, and then returned with its disks. Four of four repeated idempotency keys got a second reply. With that cell up they got 410.

## Cause
`hand_over::forget` calls `spare_copies::recover` only for the cells that answer, and the later import of a cell does not read its copies.

## Fix
No fix has been tried yet.

## Test
`a_key_gets_no_second_reply_although_the_cell_with_its_copy_was_down_when_its_own_was_forgotten` shows it, and is expected to fail.
