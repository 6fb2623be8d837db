# Bug 232: a revoked operator key could revoke honest keys through a restored pilot

## How it showed
In the case of [bug 205](bug-205-revoked-operator-adds-a-key.md), with real processes, the revoked key also revoked keys that were in the image, including that of the operator who had revoked it. They then got 401 on every server,
although the others' side was kept. That broke D7 in [the list](../docs/verdicts.md).

## Cause
A revocation passed through the pilot's secrets folder to every ledger, and nothing could undo one.

## Fix
A revocation that a lone anchor confirms is provisional, as an addition is, and the rule of bug 205 undoes it. A grant lists the authors of all its provisional revocations, so it is restored only if every one of them is overruled.
If two operator keys have revoked each other, the grown cluster's revocation stands, because only that one has a seal.

## Test
- `a_revoked_operator_cannot_use_a_restored_pilot_to_withdraw_the_honest_keys`
- `a_key_that_someone_else_has_revoked_too_is_not_restored`

Bug 205 lists the other tests, and the runs with real processes.

## Cost
A revocation can now be undone. That happens to an honest one in the case that bug 205 gives under its cost, so [the runbook's](../docs/runbooks.md#the-ledger-has-split) last step, to repeat the revocations of the side that was given up, matters more.
A revocation by `draftmesh secrets revoke`, or on a grown cluster, is never undone.

## Independent check
None has been made yet.
