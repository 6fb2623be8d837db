# Bug 273: many keys from a revoked operator key could stall the ledger

## How it showed
An independent check of [bug 205](bug-205-revoked-operator-adds-a-key.md) had a revoked operator key add thousands of keys on a restored pilot. The other servers' ledger revoked them all, but the time that it took grew with the square
of their number: 0.1 s for 1,000 keys and 1 s for 3,000, on a busy machine. Every anchor applies that command, and applies nothing else meanwhile. If they were operator keys, each later change of keys took as long again. No release had this bug.

## Cause
Each merge searched all the grants once for every sealed operator key, and once for every key that it revoked.

## Fix
A merge groups the provisional grants by author once (`protocol/src/keys/provisional.rs`). Its result is the same.

## Test
`a_long_chain_of_keys_from_an_old_copy_does_not_stall_the_ledger` revokes 50,000 keys in about a second. It allows a minute, and the old search takes several.

## Cost
A change of keys copies the provisional grants, as it already copied the whole set.

## Independent check
None has been made yet. The seeded histories of bug 205's check gave the same counts with and without this change.
