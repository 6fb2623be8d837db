# Bug 1058: a `cells forget` that was refused made every chat private

## How it showed
An independent check of the fixes of bugs 639 and 955 had the order refused, because another cell was silent. Both cells then returned, but every chat ran as private.

## Cause
The directory recorded the loss before the step that can refuse the order.

## Fix
It records the loss after that step. An order that is interrupted later still leaves the record, which errs towards privacy.

## Test
`an_order_to_forget_a_cell_that_is_refused_leaves_new_chats_open`
