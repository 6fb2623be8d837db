# Bug 1058: a `cells forget` that was refused made every chat private

## How it showed
An independent check of the fixes of bugs 639 and 955 had the order refused, because another cell was silent. Both cells then returned, but every chat ran as private.

## Cause
The directory recorded the loss before the step that can refuse the order.

## Fix
It records the loss after that step.

## What is still open
If a further fault interrupts the order after that, the record stays. Should the lost cell then return, every chat still runs as private for a day. That errs towards privacy, and costs only the peers' drafts.

No fix was built. These were considered:

| option | why not |
|---|---|
| Record the loss with the commit that forgets the cell, or after it. | The other cells must have the record before they hear that the cell is gone. Otherwise a directory that is lost just then leaves private chats open to peers. |
| Withdraw the record once the cell has been read. | The record does not say which cell was lost, so it may also stand for another. The cells' copies, which any later directory imports, cannot be withdrawn either. |

## Test
`an_order_to_forget_a_cell_that_is_refused_leaves_new_chats_open`.
`an_order_to_forget_a_cell_that_is_interrupted_leaves_new_chats_open` shows what is open, and is expected to fail.
