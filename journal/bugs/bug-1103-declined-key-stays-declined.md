# Bug 1103: a declined key stayed declined, so a later revocation of it was dropped

## How it showed
An independent check of the fix for [bug 990](bug-990-recovery-on-a-witness-revives-a-key.md) revoked a key, put the servers back to images, and declined the revocation with `anchors choose --repeat none`.
It then revoked that key again, together with another. A second rollback lost both revocations, and `choose --repeat all` missed them, because the one gateway that knew of them was paused.
When that gateway resumed, it gave 401 to the other key, as it should, but 200 to the first.

## Cause
The ledger's history recorded the operator's answer as a set of keys, and never forgot one. Nothing said which revocation of a key had been declined, so a gateway dropped every later one as soon as it carried it.

## Options
| option | verdict |
|---|---|
| remove the key from the set when it is revoked again | The rollback that loses the revocation loses the removal too. |
| give each revocation an id, which a decline names | The id must travel beside every grant, in logs, links, folders and backups, and revocations from before version 22 need a rule of their own. |
| allow one decline for each key | The command cannot tell a second decline from a retry of the first, and a key that is revoked twice must be replaced. |
| count each key's declines | A rollback to the same image resets the count, so the second decline would look like the first. |
| **give each decline an id, and have a gateway obey each once** | chosen |

## Fix
A decline's id combines the key's id with that of the ledger's current timeline, which is never used again, not even after a rollback. It goes into the same set as before, beside the key's own id, which gateways of 0.3 look for.
So no command, message or snapshot has a new form, and the rule is the same under versions 21 and 22.

A gateway drops a carried revocation only for a decline that it has not obeyed yet, and it records every decline that a serving anchor tells it of in `gateway-declines.json`. That file is written before the keys are.
In a service, a decline stays unused while another part still has the revocation, since the gateway does not carry it yet.

`KnownKeys::disputes` now states once which keys are refused only because their revocations are carried.

## Cost
There is one more small file, which exists only after a decline. If two gateways share a folder, and one was stopped while it alone carried the revocation, it may go on refusing the key. Its 401 says why, and another `anchors choose` settles it.

This left only the directory's anchors knowing of its declines, which was [bug 1331](bug-1331-old-decline-ends-a-later-revocation.md).

## Tests
- `a_lost_revocation_holds_although_an_earlier_one_of_the_same_key_was_declined`
- `a_lost_revocation_holds_at_a_gateway_that_hears_of_it_together_with_an_earlier_decline`
- `each_revocation_of_a_key_can_be_declined_whether_or_not_the_image_has_the_earlier_declines`
- `a_gateway_that_restarts_does_not_obey_a_decline_again`
