# Bug 273: many keys from a revoked operator key could stall the ledger

## How it showed
An independent check of [bug 205](bug-205-revoked-operator-adds-a-key.md) had a revoked operator key add thousands of keys on a restored pilot. The other servers' ledger revoked them all, but the time that it took grew with the square
of their number: 0.1 s for 1,000 keys and 1 s for 3,000, on a busy machine. Every anchor applies that command, and applies nothing else meanwhile. If they were operator keys, each later change of keys took as long again. No release had this bug.

## Cause
Each merge searched all the grants once for every sealed operator key, and once for every key that it revoked.

## Fix
A merge groups the provisional grants by author once (`protocol/src/keys/provisional.rs`). Its result is the same.

## Test
`a_long_chain_of_keys_from_an_old_copy_does_not_stall_the_ledger` revokes 50,000 keys in about a second. It allows a minute, and the old search had not finished after ten.

## Cost
A change of keys copies the provisional grants, as it already copied the whole set.

## Independent check
The seeded histories of bug 205's check gave the same counts with and without this change.

With real processes, a revoked operator key began a chain of 50 operator keys on a restored pilot. More were written into its folder as those keys' additions, and it rejoined the other two with an empty data folder.
Another server's folder showed all the written keys as revoked, the chain got 401 on all three, and a key that the operator had added before its revocation still worked. No chat failed meanwhile.

| Keys written | Slowest chat | Each of three later changes of keys | An anchor's peak memory |
|---|---|---|---|
| 3,000 | 0.2 s | at most 0.2 s | 72 MiB |
| 30,000 | 3.8 s | 1.1 to 2.8 s | 384 MiB |

So a thief's keys still have a lasting cost, since revoked keys are kept. The machine was busy, and the code without the fix was not run. The test was read, and was not run.
