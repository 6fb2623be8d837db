# Bug 1062: requests got 503 for a moment as a name passed to a new model

## How it showed
An independent check of the fix of bug 1010 replaced a model by one of the same name, under load. In four of eight changes, a few requests that gave the name got 503.

## Cause
The last cell with the old model heard of its drain before a cell with the new one did. Both then declined, and the gateway gave up.

## Fix
A request that has nowhere else to go returns to the cells that declined it, if the gateway's layout still lists them as serving its model. It does so up to seven times, over 2.4 s.
The rule covers any order that a gateway hears of before a cell does, such as `cells resume` and `cells default`. A cell that declines has made no record, and has fenced the request's claim, so asking it again is safe.

## Cost
A request that every cell keeps declining gets its 503 after up to 4 s, and not at once. That also happens if the cell with the new model hears nothing from the directory for that long.

## Test
`a_name_is_served_although_the_cell_with_its_new_model_is_the_last_to_hear_of_the_drain` holds the directory's messages to that cell for half a second, under requests with idempotency keys and without.
`a_name_is_refused_within_5_s_if_the_only_cell_with_its_old_model_is_lost` checks that the pauses do not add to the wait for a lost cell.
