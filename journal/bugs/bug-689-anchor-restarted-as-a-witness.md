# Bug 689: an anchor that was restarted as a witness stayed recorded as a dead anchor

## How it showed
It was a known issue.

## Cause
The state's entry for an anchor was deleted only by its removal. A dead anchor also counts towards the room that admission assumes.

## Fix
A witness that finds such an entry for itself has it deleted, once its streams have moved.

## Test
`an_anchor_that_is_restarted_as_a_witness_is_no_longer_recorded_as_an_anchor`.

## Cost
None was found.
