# Bug 235: a revoked operator key could add a key through a restored pilot that had grown again

This is fixed. The last section says how, and the others describe it as it was.

## How it showed
A restored pilot is grown again, or a cluster is founded from its folder, while no node that has the later revocations is in reach. An operator key that was revoked after the image adds a key there.
When the revocation arrived, the new key stayed in force. That broke D7 in [the list](verdicts.md). The same held for the second cluster of [bug 138](bug-138-retired-anchors-with-no-record.md).

## Cause
Only a lone anchor recorded the author of a key.

## What was tried first
Every ledger recorded the author. That revoked the thief's key, but also honest keys that a forced recovery had lost, if their author was retired before a folder brought them back.
`changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since` then failed, so the change was taken out.

## Fix
The two cases differ in time: the honest key was added before the revocation, and the thief's after it. So a ledger with several voters records the author and the date of each key that it adds, and dates each seal
(`protocol/src/keys/provisional.rs`). The date is that of the anchor which proposes the command. Such a key is revoked if its author's seal does not list it, and it is later than that seal.

A key that falls is sealed with its author's date, so a chain falls with it. Of two seals the earlier date counts, so copies can still be merged in any order. No clock can revoke a key that every sealing ledger holds,
since each seal lists it. A clock that was plainly never set dates nothing.

## What is still open, and why no fix is possible
The thief's key stays if it has no date, or is dated before the seal. That takes a wrong clock, as on a machine that runs on from its image, or a revocation that no grown cluster had yet recorded.
The grants are then exactly those of an honest key that a recovery lost, so any rule keeps both or neither. Keeping neither was the first attempt, which would lose keys after ordinary recoveries with every clock right.

A recovery is allowed to lose a key, but the same grants arise without one. An honest operator adds a key on the real cluster, and hers is later retired on the regrown copy, with every clock right. That key was confirmed, and must stay.
Both clusters grew from one image, so neither can tell which of them is the copy. `a_key_that_the_real_cluster_confirmed_outlasts_its_authors_retirement_on_a_regrown_copy` differs from the open test only in its names.

## Test
- `a_key_that_a_revoked_operator_adds_after_an_old_copy_has_grown_is_revoked`, which used to be expected to fail
- `a_chain_of_keys_falls_although_the_old_copy_grows_in_the_middle_of_it_and_seals_them`
- `a_key_that_falls_with_its_author_does_not_take_along_what_it_had_added_on_a_grown_cluster`
- `a_clock_that_was_never_set_revokes_no_key_that_a_recovery_lost`
- `only_a_key_that_was_added_after_its_authors_revocation_falls_with_it`

The other tests of bug 205 now date their changes in the order in which they make them, and its three searches draw dates at random.
The open part is `a_revoked_operators_key_is_revoked_although_the_regrown_copys_clock_runs_on_from_its_image`, which is expected to fail.

## Cost
- An honest key that a recovery lost is revoked with its author, if the clocks differed by more than the time between the two changes. That is part of [bug 234](bug-234-honest-key-falls-with-its-author.md).
- If a recovery loses an operator key's retirement and the key is used again, whatever it then adds falls once a folder brings the retirement back. That is so with every clock right, since nothing tells its holder from a thief.
- If a thief revokes an honest operator key on the grown copy, which is [bug 232](bug-232-revoked-operator-revokes-honest-keys.md), the keys that this one adds afterwards on the other servers fall with it.
- A grant has two more fields, and two of the log's commands have a date.

## Independent check
The check asked why the first attempt had not used the time, and wrote this fix.

A second check used real processes. It restored a pilot, grew it again with two new servers, and gave one of them the grants of a server from before. A chain of two keys from the revoked operator got 200 without the fix, and 401 with it.
Two honest keys that the restored copy lacked still worked, whichever side had retired their author. So did keys whose author was revoked in a stopped server's folder before it added them, and those added just before a retirement.
All three servers agreed, also after a fresh start. A `grants.json` from before the fix is read as it was, but an older program cannot read a new one.

Without the fix, the first two tests fail. Without the dates, the other three do. The check added the search in the last test, and the second item under Cost. Wrong clocks were tried only in the searches of the grants alone.

## How it was closed
[Two ledgers' keys are no longer merged](../keys.md), so no date is needed, and a key that is added on a copy stays there. The test is
`what_a_revoked_operator_does_on_a_pilot_that_has_grown_again_never_reaches_the_other_servers`.
