# Bug 1701: after a recovery, two joined messages passed for a first turn

## How it showed
An independent check of the API had a recovery lose the record of a private question. It then sent that question and another to the Messages API, and a peer was sent both. Chat Completions kept the same messages private.

## Cause
After a loss of records, only later turns become private. The Messages API joins consecutive messages of the user's, and whether a turn was the first was decided from the joined ones.

## Fix
A request's [history](../known-histories.md) is worked out once, from the messages as they were sent, so this turn is private with or without a record. A request whose first question was joined to later messages also no longer counts as a first turn, so it gets a new record after a loss.

## Test
`a_history_that_may_hold_private_text_is_private_whatever_the_request_says` checks both, in each API.
