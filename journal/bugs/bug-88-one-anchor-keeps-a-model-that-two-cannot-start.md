# Bug 88: one anchor held the cluster to a model that the other two could not start

## How it showed
An independent check damaged the new model on two of three servers, after its trial. The third anchor started it. The other two went on failing, loading the old model, being refused
and failing again. The cluster had a quorum only for moments, most requests failed, and `draftmesh model` went on waiting.

## Cause
The fix of [bug 63](bug-63-model-passes-its-trial-and-cannot-start.md) made a change final as soon as one anchor had joined with the new model, and that anchor then deleted the old one.

## Fix
A change is final only once most anchors have joined with the new model, and each keeps the old files until then. If the new model has replies running when an anchor falls back,
the ledger refuses new requests and goes back once those have ended. It calls that off if most anchors start the new model meanwhile.

## Test
- `the_old_model_comes_back_if_only_one_anchor_of_three_can_start_the_new_one`
- `an_anchor_that_cannot_start_the_new_model_brings_the_old_one_back_unless_most_have_the_new`
- `going_back_waits_for_the_new_models_replies_and_is_called_off_if_most_start_it_meanwhile`

## Cost
An anchor that fails three times before a second one has started the new model now takes the cluster back, although the other two might have served. If the vocabularies differ,
going back erased any reply that the new model had stored. That was [bug 140](bug-140-going-back-erases-stored-replies.md).

## Independent check
An independent check read the changed test. Its case of one anchor with the new model now expects the opposite, as the fix requires, and a case of two takes its place. It is as strict.
Another read the code for clusters with dead members and learners, and for joins that cross the return to the old model, and found nothing more.
