# Bug 547: a change of model undid a confirmed change of the draft model

## How it showed
An independent tester of the operator's tools found it. While `draftmesh model` waited for a reply, `draftmesh draft-model` said that every anchor offered the new draft model.
After the restart all three had the former one again. No reply was affected, but a confirmed setting was lost.

## Cause
A new model's folder gets its draft model at the trial. A draft model that came later was written only in the old model's folder, which the change deletes.

## Fix
An anchor refuses to install a draft model from the start of another model's trial until it runs that model, or the change is called off. Before the order it knows of the change from the link on
which the trial was asked for, and afterwards from the ledger. If that link ends with no order, draft models are accepted again.

## Test
`no_draft_model_is_installed_while_a_change_of_model_would_undo_it` and `no_draft_model_is_installed_between_the_trial_of_a_model_and_its_order`, in `draftmesh/tests/servers/models.rs`,
fail without the fix.

## Cost
The operator must run `draftmesh draft-model` again after the change. The refusal comes only once the file has been sent.

## Independent check
Of about 1,300 `draft-model` commands during eight changes, none that was confirmed was lost. The check found bugs 573 and 574.
