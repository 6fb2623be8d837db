# Bug 232: a revoked operator key can revoke honest keys through a restored pilot

This is fixed. The last section says how, and the others describe it as it was.

## How it showed
In the case of [bug 205](bug-205-revoked-operator-adds-a-key.md), with real processes, the revoked key also revoked keys that were in the image, including that of the operator who had revoked it. They then got 401 on every server,
although the others' side was kept. That breaks D7 in [the list](verdicts.md).

## Cause
A revocation passes through the pilot's secrets folder to every ledger, and nothing undoes one.

## What was tried
A revocation that a lone anchor confirmed recorded its author, as an addition does. It was undone if a grown cluster had revoked that author without having had the revocation.

## Independent check
The check found that this undid honest revocations too, and told no one:

- An operator revokes a stolen key on a restored pilot, and retires her own key on the other servers. When the sides meet, the stolen key works everywhere. The thief can bring that about by revoking her key there.
- A cluster is lost, and is begun again from its pilot's image. When one of the lost cluster's folders turns up, it brings back every API key and join token that the new pilot revoked with an operator key which that folder has as revoked, however long ago.

In the first case the grants are exactly those of this bug with the names exchanged, so any rule restores the key in both or in neither. A key that is wrongly refused is noticed at once, and `draftmesh secrets add` replaces it.
A revoked key that works again is not noticed. So the fix was taken out, and no merge of grants puts a key back in force.

## Test
`a_revoked_operator_cannot_use_a_restored_pilot_to_withdraw_the_honest_keys` is expected to fail. These guard against the fix that was taken out:

- `a_revocation_on_a_restored_pilot_stands_although_the_others_have_retired_its_author`
- `a_thief_cannot_bring_a_key_back_by_revoking_the_operator_who_revoked_it_on_a_pilot`
- `an_old_folder_that_has_retired_an_operator_brings_back_no_key_that_the_operator_revoked`
- `no_folder_brings_a_revoked_key_back`

## A second independent check
Dates do not help here, as they did for [bug 235](bug-235-revoked-operator-on-a-regrown-pilot.md). If the thief revokes the operator's key first, and she then revokes his on the pilot, even the order in time is that of this bug.
The only other way is for every lone anchor to refuse revocations, since none can tell that it is an old copy. That would leave stolen keys in force on pilots that were never restored.

## How it was closed
[Two ledgers' keys are no longer merged](../keys.md), so a revocation on a restored pilot stays there. The test is
`what_a_revoked_operator_does_on_a_restored_pilot_never_reaches_the_other_servers`.
