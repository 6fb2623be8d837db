# Bug 652: `doctor` and `status` left parts of a service out

## How it showed
It was a known issue of version 0.2.

## Cause
`doctor` asked only for the model `default`. The table of sites came from anchors' reports alone, so a silent cell was not in it.

## Fix
`doctor` asks for each model by name, if there are several. A silent cell's anchors are taken from the layout, and count as spread evenly over its sites.

Still open: two gateways with one host name and port count as one. Their reports have no other identity, and the totals of their counters are kept by that name.

## Test
`a_silent_cell_still_counts_at_its_site` and `doctor_asks_each_model_of_a_service_for_a_reply`. `two_gateways_with_one_name_are_both_listed` is expected to fail.
