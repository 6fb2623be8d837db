# Bug 1063: a gateway that survives a restore refused a key that `restore` listed as working

## How it showed
An independent check of the fix of bug 965 revoked a key after a backup, and restored that backup. The restored servers accepted the key, but a gateway on another machine gave 401, and nothing said why.

## Cause
The gateway keeps every revocation that it has heard of, and `restore` did not ask gateways.

## Fix
A surviving gateway keeps dialling the lost servers, so `restore` hears it as a witness would. It also asks each new anchor what gateways have reported,
and reads the revocations that this server's own gateway carries. Those keys are named, and are revoked in what the founding imports. As with `recover`, nothing that a gateway says is written before the operator has agreed.

Repeating the revocations after the founding was rejected: the key would have worked for a moment, and the list would have been wrong.

## What is left
A gateway that is stopped or cut off during the restore cannot be heard. It goes on refusing the key, and its 401 and its log now say why, and name `anchors choose`.

No key works that the list leaves out, but a listed key fails at that gateway, so the list is not exact. The command cannot know of a revocation that only a silent machine holds.
The gateway could take the restored ledger's word, but then a revoked key would work again with no one asked, which was [bug 965](bug-965-restarted-gateway-forgets-a-revocation.md).

## The race of 2 s
The command first listened for 2 s. A running gateway on a busy machine could miss that, and two tests were loosened to hide it. The command has no list of gateways, so only time can tell it that all have spoken.
It now listens for 10 s, which is how long any node may be silent before the commands count it as dead. So a gateway is missed only if it has failed by the measure that applies everywhere else. The two tests are as they first were.

## An attempt to make the list exact
- **Record the gateways in the backup, and wait for each.** A gateway that was started after the backup is not on that list, and it is as likely as any to hold the revocation. Most of those on the list were lost with their servers, so the operator would have to waive them.
- **Have the restored ledger commit a late report by itself.** The key would then be refused everywhere, and the list would still have been wrong. Anyone who took over a gateway could also revoke every key.
- **Have the gateway treat `--keep` as declining the revocation.** The list would be exact. But the operator answered without knowing of that revocation, so a leaked key would work at the one place that knew better.

The argument stands. A silent gateway and a dead one look alike, and the 401 is the safe answer.

## Cost
A restore takes 10 s longer.

## Test
`a_restore_keeps_a_revocation_that_only_a_running_gateway_holds_and_does_not_list_that_key`, `a_restore_hears_a_gateway_that_dials_only_another_server`, `a_restore_hears_a_gateway_that_stalls_for_some_seconds`,
`a_gateway_that_survives_a_restore_says_why_it_refuses_a_restored_key` and `a_revoked_key_stays_refused_at_a_gateway_that_a_restore_could_not_hear`.

## Once the gateway returns (open)
The argument above covers only the time for which the gateway is silent. Afterwards it reports the revocation to every anchor, and only its own log said so. `doctor` now fails and names the key, until the operator revokes it again or declines.
`doctor_names_a_key_that_only_a_gateway_which_missed_the_restore_knows_to_be_revoked` shows that. It is no cure, since the key works meanwhile.

| cure | verdict |
|---|---|
| Anchors refuse a key for as long as any gateway reports it, and commit nothing. | Rejected. Whoever took over one gateway could shut out every key at every other. |
| Anchors sign the whole set of revocations once, and the gateway keeps that. | Rejected. The restored ledger has other revocations, so the gateway would have to keep and send every set, and the set's hash is not made to resist forgery. |
| Anchors give gateways a receipt for each revocation, keyed by the anchors' own key, and a restored ledger commits a report that has one. | **Sound, and not yet built.** |

A stolen gateway could only replay real receipts. A stolen server could forge them, but until its certificate is revoked it can revoke keys directly, and after that its receipts no longer verify.
The ledger would still have to leave the decision to the operator if an operator key has been revoked, as `choose` does. The cure needs two messages, a file of receipts on each gateway, and new receipts after each rotation. It does not help if the certificates were rotated after the backup.
`a_restored_cluster_refuses_a_key_once_a_gateway_that_saw_its_revocation_has_returned` is expected to fail.
