# Bug 971: `x-draftmesh-privacy` says `open` although every anchor is private

## How it showed
An independent check of the cells found it. Every anchor had `--privacy private`, and replies to requests that asked for no level said `open`. The API's manual calls this header the level at which the reply runs. Release 0.2 does the same.

## Cause
The header gave the level that is recorded for the stream. The anchors' own level was applied separately, when they decided what peers may see.

## Fix
The ledger records the service's level as it admits a stream, beside the level of its chat. The header gives the stricter of the two, and every later owner of the stream obeys that.

Two simpler designs were rejected. Adding the service's present level to each answer would call a stored reply private although peers had read it before the setting changed.
Recording only the stricter level would make `previous_response_id` inherit it, so that every such chat in a private service would use up a record of a private chat.

## Cost
One byte for each running stream. A stream that began as private gets no peers after a failover, even if the service has been opened since.
A stream that began under ledger version 20, or is read through a gateway of 0.2.0, still shows only its chat's level.

## Test
`a_reply_says_that_it_is_private_if_every_anchor_is`, `a_stream_keeps_the_services_level_for_any_owner_and_leaves_no_record_of_it` and `a_stored_response_names_the_level_at_which_it_began`.
