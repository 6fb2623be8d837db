# Bug 971: `x-draftmesh-privacy` says `open` although every anchor is private

## How it showed
An independent check of the cells found it. Every anchor had `--privacy private`, and replies to requests that asked for no level said `open`. The API's manual calls this header the level at which the reply runs. Release 0.2 does the same.

## Cause
The header gives the level that is recorded for the stream. The anchors' own level is applied separately, when they decide what peers may see.

## Fix
No fix has been tried yet.

## Test
`a_reply_says_that_it_is_private_if_every_anchor_is` shows it, and is expected to fail.
