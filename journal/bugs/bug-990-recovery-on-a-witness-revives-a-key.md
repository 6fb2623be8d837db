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

## Beside release 0.2
Version 20 of the ledger cannot record `--repeat`'s answer. So at first a gateway dropped every carried revocation under that version, and the key worked again.

| option | verdict |
|---|---|
| drop only the revocations that the gateway had reported before the order | not built: a gateway cannot tell when the command read the reports. One that links while the operator reads the list, or reaches only an anchor that the recovery leaves out, would drop a revocation that no one was asked about |
| record the answer as a tombstone, as for [lost chats](bug-991-choose-opens-a-private-chat.md) | not built: a cell refuses that command, and the tombstone would be listed as an erased reply |
| **the anchor that takes the answer tells gateways of it, and commits it once the version allows** | chosen |

One rule now holds under both versions: a gateway drops a revocation only when a serving anchor has it, or says that an operator has declined it.

Until the upgrade ends, the answer is only in that anchor's memory. If the anchor restarts before a gateway has heard, or if a witness or a command of release 0.2 carried out the order, that gateway goes on refusing the key.
Its 401 says why, and `anchors choose` with an upgraded anchor's number settles it. That is the safe side to err on, since a key that is wrongly refused is noticed at once.

This was also run on real processes, with one anchor of 0.2.0 and a gateway that was paused during the recovery. The revoked key got 200 before the change. It now gets 401, also after the gateway's restart.
After `choose --repeat none` it got 200, and after `choose --repeat all` it was revoked in the ledger.

## Test
`a_recovery_on_a_witness_repeats_a_revocation_that_only_a_gateway_holds` and `a_revocation_that_a_recovery_lacks_holds_until_an_operator_declines_it`.
`a_revocation_that_only_a_gateway_carries_after_a_recovery_outlasts_its_restart` and `an_anchor_that_awaits_a_second_recovery_hears_of_a_revocation_which_the_first_missed`.
Under version 20: `a_revocation_that_a_recovery_lacks_holds_beside_a_member_of_the_previous_release`, `during_an_upgrade_a_carried_revocation_ends_only_if_a_serving_anchor_says_that_it_is_declined`
and `a_revocation_that_is_declined_under_the_previous_version_is_announced_at_once_and_recorded_later`.
