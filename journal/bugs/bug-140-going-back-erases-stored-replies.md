# Bug 140: going back to the old model erased the replies that the new one had stored

## How it showed
`draftmesh model` changed to a model with another vocabulary. One anchor started it and finished some replies. Another failed to start it three times, before most had, so the cluster went back.
Those replies were erased at once, within their retention, although nobody had ordered that. It broke O3, R1 and R8 in [the list](verdicts.md).

## Cause
The ledger stores tokens and not text, so only the new vocabulary can spell them. Since the fix of [bug 88](bug-88-one-anchor-keeps-a-model-that-two-cannot-start.md), the new model served before the change was final.

## Fix
After a change of vocabulary, the ledger admits no stream until the change is final. That is when most anchors have joined with the new model, as before.

Most may never join, if some are dead. So such a change is also final 10 s after the first anchor has joined, by the ledger's clock. That clock runs only while there is a quorum, and an anchor that
cannot start the new model adds to the quorum only when it has fallen back, which takes the cluster back at once. So the 10 s pass only if the others can serve without it.

## Test
- `no_reply_is_stored_in_a_new_vocabulary_while_the_cluster_may_still_go_back`
- `a_new_vocabulary_serves_however_many_anchors_are_dead_and_its_replies_are_then_kept`, for one to five anchors

They replace the test that was expected to fail, whose request is now refused.

## Cost
Requests get 429 until most anchors have joined, or for up to 10 s more if half of them or more are away. The ledger's state has two new fields.

## Independent check
Both tests fail without the fix. The test that they replace could pass only if a request were served during the change, which nothing promises.
With real processes and nine clients that stored responses throughout, the new model's file was spoilt after its trial on one, two and three of three anchors. The cluster kept the new model in the first case, and went back
in the others. No response that was stored after the change was lost. The scripts of bugs 62 to 64 hold. Nothing was found.
