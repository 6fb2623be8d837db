# Bug 30: a private chat was shown to peers when it was continued by its id

## How it showed

In an independent check, a chat's first turn asked for privacy, and its second was private only because the first was. A
third turn named the second as its `previous_response_id`, and left out the instructions. Peers were sent all three.

## Cause

A stored response kept the level that its request had asked for, and not the stricter one that the ledger had applied.
The ledger did not recognise the third turn either, because it knew a chat by its first messages, instructions included.

## Fix

The ledger now reports the level that it applied to a stream, and a request that continues or quotes a response inherits
that. System messages also no longer count towards a chat's identity, so a turn that spells out its history stays
private if its instructions change.

## Test

- `a_request_that_quotes_a_response_inherits_the_privacy_that_the_ledger_applied_to_it`
- `a_later_turn_is_private_whatever_its_instructions_and_its_gateway_is_told_so`

## Cost

The description of a stream has a new field, on the link and in the ledger. Two chats of one caller that differ only in
their system messages now count as one, so if either is private, both lose the peers' drafts.

## Independent check

It read the ways to continue a chat: by id, by a quoted item, spelt out, and from an earlier turn. Each inherits the
level.
