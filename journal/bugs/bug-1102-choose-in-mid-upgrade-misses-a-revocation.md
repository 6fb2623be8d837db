# Bug 1102: in mid-upgrade, `choose` missed a revocation that a running gateway holds

## How it showed
An independent check of the fix for [bug 990](bug-990-recovery-on-a-witness-revives-a-key.md) upgraded two anchors of three, revoked a key, and put the three servers back to images from before the revocation.
An upgraded gateway on another machine ran throughout, was linked, and went on refusing the key. `anchors choose 0 --repeat all` listed nothing and succeeded, twice, and the key got 200 at the three other gateways.
With `--repeat none`, the surviving gateway went on refusing the key. Finishing the upgrade changed nothing. With all three anchors upgraded beforehand, `choose` listed the revocation and repeated it.

## Cause
Version 20 of the ledger counts no writes, so an image has the same id and the same history as the later copy. The gateway sees no rollback, and takes the anchors for replicas that lag.
So `Keyring::follow` keeps the revocation among the ledger's own keys, and does not carry it.
`report_revocations`, in the gateway's `router/copies.rs`, tells a serving anchor only of carried revocations, because it assumes that the anchor is about to apply the rest. `choose` reads those reports, and finds none.

## Options
The gateway could have reported to every anchor all the revocations that it lacks. That was not built, since it covers only `--repeat all`, and keeps a ledger in service whose rollbacks no one can notice.

## Fix
[Release 0.2 is now refused](../shutting-out-0.2.md). Anchors raise a ledger of version 20 before they serve, and a gateway does not use an anchor of 0.3 that serves under that version. So every write that a gateway sees is counted.

## Cost
An upgraded gateway gives 503 beside a cluster whose upgrade from 0.2 is unfinished.

## Test
`no_key_works_on_a_ledger_that_counts_no_writes` and `nothing_is_served_from_a_ledger_of_version_20_until_it_is_raised`. `a_gateway_reports_a_revocation_that_a_rollback_lost` makes the same rollback in a ledger that counts writes.
