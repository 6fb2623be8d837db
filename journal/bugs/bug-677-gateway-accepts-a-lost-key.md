# Bug 677: a running gateway accepted a key that a rollback had lost

## How it showed
It was a known issue, and an independent check showed it on real processes. After every server was restored from an image, a later key still worked at a running gateway, and could be neither listed nor revoked.

## Cause
A gateway only adds to its copy of one ledger's keys, since an anchor that lacks a key may be lagging. It could not tell that from a rollback.

## Fix
It now [can](../precedence.md#a-rollback), and answers 503. Once the operator accepts the loss, it counts the lost keys as revoked. Dropping them would not do: its folder's copy is replaced only by one that has all its keys, so it would never have been written again.

## Test
`a_gateway_serves_nothing_from_servers_that_were_rolled_back_until_the_loss_is_accepted`.
