# Bug 730: a refused request's claim sent `default` to another model

## How it showed
An independent check of the cells had a request for the model `other` refused for its length, and then asked for `default` under the same key. `other` answered.

## Cause
The claim outlived the refusal, and the cell started any stream whose claim it had not fenced.

## Fix
The cell decides by its own copy of the layout, both before it logs a request and as it applies it. It commits a fence before it answers `Fenced`. An answer without that would not be final, since the order can be undone, and a late request could then start a second reply.

The gateway also moves on if a cell of another model finds the request invalid or too long.

## Cost
Such a request takes two more commits.

## Test
`a_request_goes_to_its_own_models_cell_wherever_a_refused_one_left_its_claim` and `a_request_that_is_logged_after_an_order_obeys_it`.
