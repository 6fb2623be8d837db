# Bug 1077: a `cells forget --accept-repeats` that was refused kept the acceptance

## How it showed
A review of the fix of bug 1058 suspected it, and a simulated test confirmed it. The order was refused because another cell was silent. A later `cells forget` without the flag then took new idempotency keys at once, so one of the lost cell's could have got a second reply.

## Cause
The directory recorded the acceptance before any step that can refuse the order.

## Fix
It records the acceptance once the cell has been forgotten, and then hands it to the other cells.

## Cost
An order that is interrupted between the two commits fails, and must be repeated for the acceptance to count.

## Test
`an_order_to_forget_a_cell_that_is_refused_accepts_no_repeats`
