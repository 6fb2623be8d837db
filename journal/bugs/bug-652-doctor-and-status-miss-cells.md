# Bug 652: `doctor` and `status` left parts of a service out

## How it showed
It was a known issue of version 0.2.

## Cause
`doctor` asked only for the model `default`. The table of sites came from anchors' reports alone, so a silent cell was not in it.

## Fix
`doctor` asks for each model by name, if there are several. A silent cell's anchors are taken from the layout, and count as spread evenly over its sites.

Two gateways with one host name and port also counted as one. Each process now has a random number, which an anchor passes on for as long as it has that gateway's link. So a second process of one name is a namesake if the first is still linked, and otherwise its successor. Putting an address into the name would have shown every upgraded gateway as lost.

## Test
`a_silent_cell_still_counts_at_its_site` and `doctor_asks_each_model_of_a_service_for_a_reply`. For the namesakes, `two_gateways_with_one_name_are_both_listed_and_counted_through_a_restart`.
