# Bug 1102: in mid-upgrade, `choose` misses a revocation that a running gateway holds

This bug is open. No cure has been built or tried.

## How it showed
An independent check of the fix for [bug 990](bug-990-recovery-on-a-witness-revives-a-key.md) upgraded two anchors of three, revoked a key, and put the three servers back to images from before the revocation.
An upgraded gateway on another machine ran throughout, was linked, and went on refusing the key. `anchors choose 0 --repeat all` listed nothing and succeeded, twice, and the key got 200 at the three other gateways.
With `--repeat none`, the surviving gateway went on refusing the key. Finishing the upgrade changed nothing. With all three anchors upgraded beforehand, `choose` listed the revocation and repeated it.

## Cause
Version 20 of the ledger counts no writes, so an image has the same id and the same history as the later copy. The gateway sees no rollback, and takes the anchors for replicas that lag.
So `Keyring::follow` keeps the revocation among the ledger's own keys, and does not carry it.
`report_revocations`, in the gateway's `router/copies.rs`, tells a serving anchor only of carried revocations, because it assumes that the anchor is about to apply the rest. `choose` reads those reports, and finds none.

## The cure to try
Report to every anchor all the revocations that it lacks, whether or not it serves. That removes a special case. An anchor that only lags is then told of a revocation for a moment,
which should be harmless, since `choose` lists only what the kept ledger's log lacks. It costs up to two more messages on each link for each revocation.

That covers `--repeat all`. For `--repeat none`, the gateway must also give up a declined revocation that it does not carry, once the serving anchors lack it.
That half needs the cure of [bug 1103](bug-1103-declined-key-stays-declined.md) first, or an old answer and a lagging anchor could together undo a new revocation.

## Test
`during_an_upgrade_a_gateway_reports_a_revocation_that_a_rollback_lost`, in `crates/gateway/tests/api/missed_orders.rs`, is expected to fail. It checks the report that `choose` would read, and does not run the command.
The test beside it makes the same rollback in a ledger that counts writes, and passes. No test covers `--repeat none`.
