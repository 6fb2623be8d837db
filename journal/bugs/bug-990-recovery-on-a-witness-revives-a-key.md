# Bug 990: a recovery on a witness brought back a revoked key

## How it showed
An independent check of the core revoked a key while the witness was down, lost the three anchors, and recovered the witness. A gateway that had run throughout then accepted the key.

## Cause
Gateways told only anchors of their revocations, so the command heard of none. The gateway then replaced its keys with the new ledger's.

## Fix
A witness now hears gateways' revocations. Anchors tell gateways where the witnesses are, and a gateway dials them while no anchor serves.

That would still miss a gateway which is paused or cut off during the order. So a gateway that follows an operator's order also carries its revocations along, and goes on reporting them, until the ledger has them or an operator has declined them.
Carrying them for good would bring back [bug 232](bug-232-revoked-operator-revokes-honest-keys.md), so the ledger records what `--repeat` declined. For the same reason a carried revocation is kept in a file of its own, `gateway-revocations.json`, which no recovery imports.

It costs one more look-up in an empty map for each request. A carried revocation holds only at that gateway, since a gateway faces the public and may not write to the ledger by itself.

## What is left
While a member runs release 0.2, a gateway that an order did not reach takes the ledger's word. Version 20 of the ledger cannot record `--repeat`'s answer, so the gateway sees the same whether a revocation was missed or declined. Keeping it would let a thief's revocation lock an honest key out there until the upgrade had finished.

## Test
`a_recovery_on_a_witness_repeats_a_revocation_that_only_a_gateway_holds` and `a_revocation_that_a_recovery_lacks_holds_until_an_operator_declines_it`.
`a_revocation_that_only_a_gateway_carries_after_a_recovery_outlasts_its_restart` and `an_anchor_that_awaits_a_second_recovery_hears_of_a_revocation_which_the_first_missed`.
`a_revocation_that_a_recovery_lacks_holds_beside_a_member_of_the_previous_release` shows what is left, and is expected to fail.
