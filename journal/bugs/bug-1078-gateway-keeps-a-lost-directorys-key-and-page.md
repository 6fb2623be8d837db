# Bug 1078: gateways kept a key and a page that were lost with the directory

## How it showed
An independent check of the cells added a key, or changed the chat page, while one cell's anchors were down. The directory and the other cell were then lost and replaced.
The first cell's gateways went on serving the key, although `revoke` said that no key had that name. A later change of the page got 204, and they kept the lost one.

## Cause
In a service, a gateway merges the keys of all parts, and takes only a page with a higher revision. It gave up what no part had only when an operator accepted a rollback, and not when a directory was replaced or a cell forgotten.

## Fix
Whenever a part leaves the layout, the gateway keeps only the keys and the page that it last heard from the remaining parts. It keeps every revocation.

## Cost
A key that the gateway had heard of only from the lost directory gets 503 until the new one has read a cell that has it.

## Test
`a_key_that_was_lost_with_its_ledgers_stops_working_since_no_revocation_could_reach_it`, `a_page_that_was_lost_with_its_ledgers_gives_way_to_the_next_change` and `a_gateway_keeps_a_revocation_that_was_lost_with_its_ledgers`.
