# Bug 63: a model passed its trial and then aborted every anchor, with no way back

## How it showed
With a chat template that left no room for the peers' probe, `draftmesh model` ordered the change, and every anchor then aborted at each start. Undoing the
setting did not help, since the ledger now refused the old model, whose files had been deleted too.

## Cause
The trial only loaded the model and computed its fingerprint. And the change could not be undone once the ledger had recorded it.

## Fix
The trial now runs the same code as a start, up to the point of listening: it checks every setting, builds the probe and times the model.

A start can still fail for a reason that no trial sees, so the old model's files are kept until most anchors have joined with the new one. A note in the models'
folder counts the starts. After three that have failed, the anchor loads the old model and says so when it joins. The ledger then goes back to the old
model, unless most anchors have joined with the new one. Otherwise that anchor is refused, and tries the new model again.

## Test
`a_model_on_which_peers_cannot_be_probed_fails_its_trial`, `the_old_model_comes_back_if_the_new_one_will_not_start_after_all` and
`an_anchor_that_cannot_start_the_new_model_brings_the_old_one_back_unless_most_have_the_new`.

## Cost
A trial takes as long as a start. The ledger's `Join` command and its state have new fields, and the models' folder has a file `changing` during a change.

## Independent check
An independent check damaged the tried model on one, two and all three of a cluster's servers. With two, the cluster neither served nor went back ([bug 88](bug-88-one-anchor-keeps-a-model-that-two-cannot-start.md)).
