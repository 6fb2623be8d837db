# Bug 574: repeating a change of model dropped the draft model that came with it

## How it showed
An independent tester of the fix of [bug 547](bug-547-change-of-model-undoes-a-draft-model.md) found it. While `draftmesh model NEW.gguf --draft-model SMALL.gguf` waited for a reply, the tester ran
`draftmesh model NEW.gguf`, as an operator might to watch the change again. Both commands succeeded, but every anchor had the former draft model.

## Cause
The second trial replaced the folder of the first. It had been sent no draft model, so it took that of the model which was still serving.

## Fix
If the change to the tried model has been ordered already, the trial takes the draft model from the folder of that order. A repeat that names a draft model still replaces it. So does a second command
whose trial ends before the first has given its order, since the first might yet fail.

## Test
`repeating_an_order_keeps_the_draft_model_that_came_with_it`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
The tester's case now ends with the new draft model on every anchor.

## Cost
None.
