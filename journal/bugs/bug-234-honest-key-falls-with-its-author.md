# Bug 234: an honest key from a pilot is revoked if a cluster that never had it revokes its author

This is fixed. The last section says how, and the others describe it as it was.

## How it showed
An operator adds a key through a lone anchor. A cluster is then founded, grown or recovered from a copy that is older than the key, and revokes that operator's key before any node has brought it the new one.
When a folder that has both is read, the new key gets 401 everywhere. That breaks D7 in [the list](verdicts.md). The operator must add another key.

That needs no second cluster. It is enough that `draftmesh secrets revoke` is run on a folder that is older than the key, and that a ledger which lacks the key reads that folder first, as it may after a fresh start.

A key that `draftmesh secrets add` made is not affected. Nor is a key whose author is revoked only in ledgers and folders that have the key. One that a grown cluster confirmed is affected only if a wrong clock
[dates it after the revocation](bug-235-revoked-operator-on-a-regrown-pilot.md).

## Cause
The cluster's seal on the operator key does not list the new key, so the key is taken for one that was added after the revocation.

## Why no fix is possible
The grants are exactly those of bug 205. Only the order in time of the addition and the revocation differs, and the two sides share no log that could show it. A restored machine's clock may run on from its image,
so clocks cannot show it either. Any rule therefore keeps the key in both cases or in neither, and a refused key does less harm than a thief's operator key.

## Test
`a_key_from_a_pilot_outlasts_its_authors_retirement_by_a_cluster_that_never_had_it` and `a_key_that_a_recovery_lost_returns_although_a_slow_clock_dated_its_authors_retirement` are expected to fail.
`a_history_that_never_splits_loses_no_key` searches for other ways to lose a key.

## Independent check
The check considered dating a lone anchor's keys too, as it did for bug 235. That would save this key, but a pilot that is resumed from an image of its memory dates a thief's key before the revocation, and bug 205 would be back.
A later date from a grown ledger that had held the key cannot save it either, since a copy without that date may be merged first, and no revocation is undone.

## How it was closed
[A key no longer has an author](../keys.md), so it is revoked only by name. The test is
`a_key_that_only_a_folder_has_outlasts_the_revocation_of_whoever_added_it`.
