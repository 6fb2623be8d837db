# Bug 205: a revoked operator key could add a key through a restored pilot

## How it showed
An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) revoked an operator key after a pilot had grown, and restored the first server from an image of its time alone. While that server was cut off,
the revoked key added another key there. The new key then worked on every server, even if the operator kept the others' side. That broke D7 in [the list](../docs/verdicts.md).

## Cause
The pilot cannot know of the revocation, which is the open part of bug 137. It wrote the new key to its secrets folder, and any ledger took whatever keys a folder had and it lacked.

## Fix
A ledger cannot simply refuse a key whose author has been revoked. After a recovery or a fresh start it takes honest keys from the folders in just that way, and their author may have retired since.
So the rule is narrower (`protocol/src/keys/provisional.rs`):

1. A change that a lone anchor confirms is *provisional*, and the grant records which operator key asked for it. A change that a grown cluster confirms, or that `draftmesh secrets` makes, is final at once.
2. When a grown cluster holds the revocation of an operator key, it *seals* that key. In the same step, every change by that key that the ledger holds becomes final. A key that was revoked on the pilot is sealed as soon as the cluster has grown.
3. Any node or folder that has a seal, and a change by that key that is still provisional, undoes the change. A key that is revoked in this way is sealed too, so a whole chain of keys falls.

Grants are always copied together, so a seal never arrives without the changes that it made final. That is why the rule needs no ledger's identity, position or clock, and why it does not matter which side is kept.
It also undoes revocations, which is [bug 232](bug-232-revoked-operator-revokes-honest-keys.md). The page's settings do not pass through the folders, so they go with the side that is given up.

## What the rule does not cover
- It trusts every ledger that has several voters. So it does not undo what is done on the second cluster of [bug 138](bug-138-retired-anchors-with-no-record.md), or on the side that a forced recovery left out.
- If an operator grows the restored pilot again, or founds a cluster from its folder, before any node brings it the others' grants, that cluster seals the operator keys that were revoked on the pilot.
  Their revocations then stand, and so do the changes that they made there.

## Test
- `a_key_that_a_revoked_operator_adds_on_a_restored_pilot_does_not_work_on_the_other_servers`, which used to be expected to fail
- `all_that_a_revoked_operator_does_on_an_old_copy_is_undone_whichever_ledger_is_kept`
- `a_revocation_from_before_the_cluster_grew_counts_although_it_is_not_sealed_yet`
- `a_revocation_in_a_folder_undoes_as_much_as_one_by_an_operator`
- `what_an_operator_did_on_a_pilot_outlasts_its_revocation_a_recovery_and_a_fresh_start`
- `changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since`
- `what_an_operator_in_force_does_on_an_old_copy_reaches_the_others`
- `a_list_of_grants_that_records_no_authors_is_still_read`

With real processes, the revoked key added an operator key, which added another, and two honest keys were revoked. Before the fix, both new keys got 200 on all three servers and the honest ones 401. With the fix it was the other way round,
whichever side was kept, and also if the revocation was made before the cluster grew. The keys that the operator had added before its revocation still worked. The scripts of bugs 6, 22 and 31 to 33 hold.

## Cost
- A grant has one more field, in `grants.json`, on the link and in the ledger. Older folders are still read, and their grants count as final. Two of the log's commands say whether the anchor was alone.
- An honest change is undone too if a lone anchor confirmed it, and a grown cluster that has never had it revokes its author. That takes a restored pilot, or a ledger that was founded or recovered from a copy
  older than the change, while every folder that has the change stays out of reach until the revocation. The grants are then exactly those of the attack. The operator must repeat the change.

## Independent check
None has been made yet.
