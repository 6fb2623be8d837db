# Bug 687: `anchors list` showed anchors as down that were refusing an old ledger

## How it showed
It was a known issue. Only their logs gave the reason.

## Cause
The list called every anchor down that had no session in the ledger.

## Fix
The command asks each such anchor itself. One that answers is shown as `waiting`, with its reason. A silent one delays the list by a second.

## Test
`the_list_of_anchors_says_why_one_refuses_an_old_data_folder`.
