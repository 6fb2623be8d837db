# Bug 954: `restore` took an earlier attempt's anchor for the old cluster

## How it showed
Seed 13 of the long form of the random sequences found it. A restore that had been moved to another server refused, and said that an unlisted anchor was calling.

## Cause
An anchor of the first attempt was still starting when it was asked, and called while the command listened.

## Fix
After such a call the command asks the members again. If one now answers with no ledger, it listens once more, for callers that have one.

## Cost
2 s more in that case.

## Test
`an_empty_anchor_that_starts_while_a_restore_listens_is_not_taken_for_the_old_cluster`
