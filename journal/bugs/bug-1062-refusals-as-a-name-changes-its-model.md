# Bug 1062: requests get 503 for a moment as a name passes to a new model

## How it showed
An independent check of the fix of bug 1010 replaced a model by one of the same name, under load. In four of eight changes, a few requests that gave the name got 503.

## Cause
Probably the last cell with the old model hears of its drain before a cell with the new one does. Both then decline, and the gateway gives up.

## Fix
This is open, and no fix has been tried. The gateway should ask again a cell that declines while the layout lists it as serving. The fix of bug 1010 was kept, since a refusal is better than two texts under one name.

## Test
`a_name_is_served_although_the_cell_with_its_new_model_is_the_last_to_hear_of_the_drain` is expected to fail. It holds the directory's messages to the cell with the new model for half a second, while the other cell is drained.
