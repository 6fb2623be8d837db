# Bug 32: a revocation got 204, and the key stayed in force

## How it showed

An independent check paused a gateway, revoked a key, and gave its name to a new one. A request to that gateway to
revoke the name got 204, and the new key went on working everywhere.

## Cause

The gateway turned the name into a key with its own old list. The ledger took the change for a repeat of the first
revocation, and said that it had succeeded.

## Fix

The gateway sends the name, and the ledger revokes whatever has that name as it applies the change.

That alone would let a late copy of the request revoke a later key of the same name. So each change has an id, and the
ledger gives a copy the answer that it gave the first. It remembers the last 1,024 answers. A change also says how many
had been answered when it was first sent, so the ledger can ignore a copy that is too old to recognise.

## Test

- `a_revocation_withdraws_the_key_that_has_the_name_now_and_its_late_copy_withdraws_no_other`
- `a_copy_of_a_change_that_revoked_its_own_operator_succeeds_too`
- `a_copy_that_is_too_old_to_be_recognised_changes_nothing`
- `it_is_the_ledger_that_finds_the_key_to_revoke`

## Cost

A change of keys has a new form on the link and in the log, and takes one more round trip to the leader.

## Independent check

It read the change for late copies, for a revocation of the asker's own key, and for keys that only a folder has, and
found no false 204.
