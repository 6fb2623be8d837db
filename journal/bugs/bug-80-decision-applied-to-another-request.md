# Bug 80: the leader's decision on one request could be applied to another

## How it showed

It was suspected from reading the code, and a test of the ledger then showed it. A request was cancelled after the
leader had decided to admit it, and another that no anchor could hold took its id. The late decision started the second
one. It has not been shown through the API, where an erasure leaves a tombstone that keeps the id from being used again.

## Cause

`Admit` and `Refuse` named only the stream's id.

## Fix

The ledger numbers each request as it becomes pending. Both decisions name that number, and are skipped if that request
is no longer pending.

## Test

- `a_decision_on_a_pending_request_is_not_applied_to_another_that_has_taken_its_id`

## Cost

The two decisions and each request have one more field in the log.

## Independent check

It read the change, and found that a number is never used twice, since the count is part of the replicated state.
