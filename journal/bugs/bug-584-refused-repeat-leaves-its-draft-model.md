# Bug 584: a refused repeat of a change of model left its draft model behind

## How it showed
An independent tester of the fix of [bug 574](bug-574-repeated-order-drops-its-draft-model.md) found it. While `draftmesh model` waited for a reply, the tester repeated it with a `--draft-model` of another
vocabulary. The repeat failed with "the model was not changed". Yet after the change every anchor had that draft model, and could not use it. That broke D12 in [the list](verdicts.md).

## Cause
The command compared the vocabularies after the trial. By then each anchor had replaced the files of the waiting order with those of the repeat.

## Fix
The trial compares them, so the anchor discards the files.

## Test
`a_repeat_that_is_refused_for_its_draft_model_leaves_the_waiting_order_alone`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
It is the tester's case on one server. That with three was not run again.

## Cost
A trial also loads the draft model, if one was sent.

## Independent check
With three real servers, the repeat was refused and every anchor got the first order's draft model. The check found bug 589.
