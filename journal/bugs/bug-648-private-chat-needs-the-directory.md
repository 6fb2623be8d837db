# Bug 648: a chat page with no peers could not begin a chat without the directory

## How it showed
It was a known issue of version 0.2.

## Cause
Such a page asks for privacy, and a chat's level had to be on record in the directory before its first turn ran.

## Fix
The record protects later turns that give no level. The page has none of those, and now says so with `X-Draftmesh-Repeats-Privacy: 1`. Its level is still recorded if the directory answers promptly. Otherwise the turn runs as private.

A client that does not say so still gets 503. Its second turn could reach the directory and another cell while the first cell is cut off, and would look there like a turn of any open chat.

## Cost
None.

## Test
`a_chat_that_asks_for_privacy_begins_while_the_directory_is_down`, and the browser's `directory.test.js`.
