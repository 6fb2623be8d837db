# Bug 140: going back to the old model erases the replies that the new one has stored

This is open.

## How it showed
`draftmesh model` changes to a model with another vocabulary. One anchor starts it and finishes some replies. Another fails to start it three times, before most have, so the cluster goes back.
Those replies are erased at once, within their retention, and can no longer be resumed, fetched or continued.

The operator's order covers the erasure of the old model's replies, but nobody ordered this one. It breaks O3, R1 and R8 in [the list](../docs/verdicts.md).

## Cause
The ledger stores tokens and not text, so only the new vocabulary can spell them. Since the fix of [bug 88](bug-88-one-anchor-keeps-a-model-that-two-cannot-start.md), the new model serves before the change is final.

## What was tried
No change has been tried. Waiting for those replies to expire would refuse all requests for a whole retention. The likelier cure is to admit no request after a change of vocabulary until most anchors have
joined with the new model. The test would then have to expect that refusal.

## Test
`going_back_to_another_vocabulary_keeps_the_replies_that_the_new_model_has_stored`, which is expected to fail.
