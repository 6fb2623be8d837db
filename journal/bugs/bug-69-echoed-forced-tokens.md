# Bug 69: a peer that echoed forced tokens made a reply with a schema 4 times slower

## How it showed
In an independent check, a reply of 702 tokens, nearly all of them forced by its schema, took 23 passes with no peers and 102 with one. Honest peers had the same effect
whenever they got ahead of the anchor.

## Cause
A draft token belonged to whoever had offered it first. A pass verifies peers' tokens only 6 deep and the anchor's 32 deep, so a peer that sent the forced tokens cut them short.

## Fix
A forced token is always the anchor's.

## Test
`forced_tokens_stay_the_anchors_when_a_peer_echoes_them`

## Independent check
The fix was read, and no way was found for a peer to own a forced token that follows the reply.
With the fix switched off, the test failed.
