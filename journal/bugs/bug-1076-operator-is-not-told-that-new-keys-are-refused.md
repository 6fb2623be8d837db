# Bug 1076: `status` and `cells list` said nothing while new idempotency keys got 503

## How it showed
A review of the fix of bug 639 suspected it, and a simulated test confirmed it. After a cell and the directory were lost and the cell was forgotten, every new key was refused for half an hour. `status` called the service healthy.

## Cause
Only the directory's ledger knew that it was refusing such keys, and none of its reports said so.

## Fix
Its reports name the cells that are the cause, by the same rule that refuses the keys. `status` and the dashboard show the directory as degraded, and they, `cells list` and `doctor` give the reason and the remedy.

## Cost
Two messages of link version 15 have one more field. The commands and gateways of release 0.2.0 still say nothing.

## Test
`the_list_and_the_status_say_for_as_long_as_new_keys_are_refused_that_they_are`
