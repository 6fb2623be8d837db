# Bug 1583: saving the page at a gateway of 0.3 erased the terms of use

## How it showed
A gateway of 0.3 was started beside an upgraded cluster that had terms of use, as one that was switched off during the upgrade would be. A new system prompt was saved through it, and the terms were then gone at every gateway.

## Cause
A change replaces all of the page's settings except its documents. That release is sent the page without its terms, and so sends it back without them.

## Fix
If a change comes over that release's link, the anchor first catches up with the ledger, and puts the current terms into it. Refusing the change would have been simpler, but 0.3 has no message that could say why.

## Test
`a_gateway_of_the_last_release_that_saves_the_page_does_not_erase_the_terms_of_use`
