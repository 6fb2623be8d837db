# Bug 736: a deletion that nginx repeated got 404

An independent check of the clients found it. nginx lost the answer to a `DELETE`, and sent the request to another gateway.

## Cause
Deleting a response by its id was not idempotent. The fix of bug 524 covered only the repeats that our transports make themselves.

## Fix
A deletion that finds no response asks whether the ledger has its tombstone, and succeeds if it has. An id that the caller's key never had still gets 404.

## Cost
A deletion of a response that expired in the last half hour now succeeds too. A deletion that finds nothing takes one more read of the ledger.

## Test
`a_deletion_may_be_repeated_but_a_response_that_never_was_is_not_found`.
