# Bug 769: a request that got 429 ran later

An independent check of the core found it. One anchor was paused, a second refused the request, and the first then admitted its copy.

## Cause
Only a gateway in a service of cells left a tombstone after a refusal that followed an unanswered attempt.

## Fix
Every gateway does, before it answers, if the request has no `Idempotency-Key`. That costs such a refusal one commit.

## Test
`a_request_is_refused_only_once_its_unanswered_attempt_can_no_longer_run`.
