# Bug 85: a thief's forced recovery hid a removal from `rotate --revoke-old`

## How it showed
A stolen server's anchor was removed, and the other two were then stopped. The thief ran `anchors recover` on the stolen server. When the others
started, they followed that recovery, in whose ledger no one had been removed. `secrets rotate --revoke-old`, without `--recipients`, then sent the thief
the new certificates and reported success.

## Cause
The fix of [bug 36](bug-36-stolen-server-got-the-new-certificates.md) kept its record of removals only in the ledger. Until the revocation, the thief's
certificate is an anchor's, and an anchor can rewrite the ledger.

## Fix
Each anchor copies the record to `survivors.json` in its secrets folder. Whatever the ledger says later can only shorten that list of anchors. It lapses when the
folder takes certificates that revoke those of the removal's time, and only the authority's key can make such certificates. The command doubts any anchor that is missing from
this list on any server that answers, or in its own folder.

An anchor makes the copy within a fifth of a second, so one that is stopped sooner after the removal may lack it. The runbook's `--recipients` depends on no record.
The thief's recovery still replaces the ledger: [SECURITY.md](../../SECURITY.md#what-is-not-defended) does not defend against an anchor's certificate before it is revoked.

## Test
- `a_thief_who_undoes_the_removal_by_a_forced_recovery_gets_no_certificates`
- `only_a_later_revocation_clears_the_record_of_a_removal`

## Cost
The secrets folder has one more file after a removal, and an anchor's answer to an operator's command has one more field.

## Independent check
The code was read for ways to clear or lengthen the record, and none was found that a stolen server has alone. Nothing was run.
