# Bug 235: a revoked operator key can add a key through a restored pilot that has grown again

This is open. It is what the fix of [bug 205](bug-205-revoked-operator-adds-a-key.md) leaves.

## How it showed
A restored pilot is grown again, or a cluster is founded from its folder, while no node that has the later revocations is in reach. An operator key that was revoked after the image adds a key there.
When the revocation arrives, the new key stays in force. That breaks D7 in [the list](../docs/verdicts.md). The same holds for the second cluster of [bug 138](bug-138-retired-anchors-with-no-record.md).

## Cause
Only a lone anchor records the author of a key.

## What was tried
Every ledger recorded the author. That revoked the thief's key, but also honest keys that a forced recovery had lost, if their author was retired before a folder brought them back.
`changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since` then failed. The grants are the same in both cases, so this would spread [bug 234](bug-234-honest-key-falls-with-its-author.md) to every cluster. The change was taken out.

## Test
`a_key_that_a_revoked_operator_adds_after_an_old_copy_has_grown_is_revoked` is expected to fail.
