# Bug 205: a revoked operator key could add a key through a restored pilot

## How it showed
An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) revoked an operator key after a pilot had grown, and restored the first server from an image of its time alone. While that server was cut off,
the revoked key added another key there. The new key then worked on every server, even if the operator kept the others' side. That broke D7 in [the list](verdicts.md).

## Cause
The pilot cannot know of the revocation, which is the open part of bug 137. It wrote the new key to its secrets folder, and any ledger took whatever keys a folder had and it lacked.

## Fix
A ledger cannot simply refuse a key whose author has been revoked. After a recovery or a fresh start it takes honest keys from the folders in just that way, and their author may have retired since.
So the rule is narrower (`protocol/src/keys/provisional.rs`):

1. A key that a lone anchor adds is *provisional*, and its grant records which operator key asked for it. A key that a grown cluster adds, or that `draftmesh secrets` makes, depends on no other.
2. When a grown cluster holds the revocation of an operator key, it *seals* that key with a list of the key's provisional additions that the ledger holds. A key that was revoked on the pilot is sealed as soon as the cluster has grown.
3. Any node or folder that has a seal revokes each provisional addition by that key which the seal does not list. A key that is revoked in this way gets an empty list, so a whole chain of keys falls.

If two ledgers have sealed one key, only what both list stays in force. Lists only shrink and no key comes back, so copies can be merged in any order, and it does not matter which side is kept.
The page's settings do not pass through the folders, so they go with the side that is given up.

## What the rule does not cover
- What the revoked key revokes there stays revoked ([bug 232](bug-232-revoked-operator-revokes-honest-keys.md)).
- It trusted every ledger that has several voters, until their keys were dated ([bug 235](bug-235-revoked-operator-on-a-regrown-pilot.md)).

## Test
- `a_key_that_a_revoked_operator_adds_on_a_restored_pilot_does_not_work_on_the_other_servers`, which used to be expected to fail
- `a_chain_of_keys_from_a_restored_pilot_is_revoked_and_the_honest_keys_are_not`
- `the_keys_that_a_revoked_operator_adds_on_an_old_copy_are_revoked_whichever_ledger_is_kept`
- `they_are_revoked_even_if_the_old_copy_grows_before_it_hears_of_the_others`
- `the_order_of_merges_does_not_matter`
- `a_revocation_from_before_the_cluster_grew_counts_although_it_is_not_sealed_yet`
- `a_revocation_in_a_folder_undoes_as_much_as_one_by_an_operator`
- `what_an_operator_did_on_a_pilot_outlasts_its_revocation_a_recovery_and_a_fresh_start`
- `changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since`
- `what_an_operator_in_force_does_on_an_old_copy_reaches_the_others`
- `a_list_of_grants_that_records_no_authors_is_still_read`

The first form of the rule was tried with real processes. The revoked key added an operator key, which added another. Before the fix, both new keys got 200 on all three servers. With it they got 401,
whichever side was kept, and also if the revocation was made before the cluster grew. The keys that the operator had added before its revocation still worked. The scripts of bugs 6, 22 and 31 to 33 held.

## Cost
- A grant has one more field, in `grants.json`, on the link and in the ledger. Older folders are still read, and their grants count as final. Two of the log's commands say whether the anchor was alone.
- An honest key is revoked too if a lone anchor added it, and a grown cluster that has never had it revokes its author. That is [bug 234](bug-234-honest-key-falls-with-its-author.md).

## Independent check
The first form of the rule also undid revocations, which brought revoked keys back, so that part was [taken out](bug-232-revoked-operator-revokes-honest-keys.md). Its seal had no list, and instead erased the author from the grants that the ledger held.
The result then depended on the order of merges. A thief who also revoked his own key on the pilot kept his new keys if the pilot grew before it heard of the others, which can happen when the operator keeps the pilot's side.

The check wrote the present rule. It searched random histories of additions, revocations, restored copies and merged folders, on one voter and on several. Merging was commutative, associative and idempotent, no revoked key came back,
and a history that never split lost no key in a recovery or a fresh start.

A second check ran the present rule through 20,000 seeded histories of the grants alone, with five folders that fell behind, growth, shrinking to one anchor, fresh starts and recoveries from any earlier state. No honest key was lost,
and every copy agreed in the end, so long as revocations were made through the ledger or in a folder that was up to date. One that is made in an old folder can cause [bug 234](bug-234-honest-key-falls-with-its-author.md).
A seal adds about 9 bytes to the 89 of each key that it lists, and 100,000 keys fit in one message. The check also found [bug 273](bug-273-revoked-keys-stall-the-ledger.md). The present rule has not been tried with real processes.
