# Bug 570: a first request with several choices could get 410

## How it showed
An independent tester of the fix of [bug 540](bug-540-choices-of-two-models.md), which caused it, paused a gateway between a request's first choice and its others while the model was changed.
In each of three changes, two or three requests with no `Idempotency-Key` got `stream_erased`. The SDKs do not retry that.

## Cause
The ledger erases such a completion, and the gateway passed its refusal on.

## Fix
A request with no `Idempotency-Key` gets 503 instead, since its next try has a new id. One with a key still gets 410, and needs a new key.

## Test
`a_request_with_no_key_is_told_to_try_again_if_its_first_choice_is_erased_meanwhile` fails without the fix.

## Independent check
In six changes of model with real processes, no request got 410, and 11 got 503.
