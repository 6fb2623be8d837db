# Bug 648: a chat page with no peers cannot begin a chat without the directory (open)

## How it showed
It was a known issue of version 0.2.

## Cause
Such a page asks for privacy, and a chat's level must be on record in the directory before its first turn runs.

## What was considered
No change was made. Recording the level only in the cell would let a later turn run as open in another, once the directory is back. A fix needs the directory to read every cell's new records after each outage before it gives out levels, or a way for the page to promise that it repeats the level in every turn.

## Test
`a_chat_that_asks_for_privacy_begins_while_the_directory_is_down` is expected to fail.
