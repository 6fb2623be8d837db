# Bug 36: the runbook for a stolen server sent it the new certificates

## How it showed
An independent check removed a stolen server's anchor, as the runbook said. The thief emptied the data folder and started the anchor, which joined
again. `secrets rotate --revoke-old` then sent it the new `anchor.pem`, named no recipient, and reported success.

## Cause
Until the revocation, the stolen certificate admits its holder to the cluster. The command sent the new ones to whichever anchors the first
server that answered had on its list.

## Fix
The ledger now records which anchors were members when a removal was ordered, and keeps that until certificates are revoked. `--revoke-old` asks every anchor
that it can reach. If any of them does not list some member, or says that it joined after a removal, the command names that member and sends nothing.
It names each recipient before it sends.

That alone would not do. A thief could put off the revocation for ever by joining again and again, could have joined before the removal, and
with a changed program could alter the ledger's record. So `--recipients` lets the operator name the anchors that get the certificates. It needs no quorum
and believes no list, and every other anchor is shut out. The runbook now uses it.

A thief's forced recovery could undo the ledger's record, so each anchor also keeps it in its secrets folder ([bug 85](bug-85-forced-recovery-hides-a-removal.md)).

All anchors still share one certificate. So a thief who could also intercept the command's connection to one of the recipients could answer in its place
([bug 86](bug-86-thief-answers-for-a-recipient.md), since fixed).

## Test
- `the_runbook_for_a_stolen_server_shuts_out_a_thief_who_keeps_dialling`
- `an_anchor_that_joined_after_a_removal_gets_certificates_once_it_is_confirmed`
- `a_second_removal_makes_no_survivor_of_an_anchor_that_joined_after_the_first`
- `a_revocation_clears_only_the_removals_that_came_before_it`

## Cost
The ledger has two more commands and one more record, and a removal commits more entries. After a server has been replaced, the next `--revoke-old` must
be given `--recipients`.

## Independent check
An independent check got the new certificates in two more ways: by a forced recovery (bug 85, now fixed), and by intercepting the command (bug 86).
