# Bug 589: two `draftmesh model` commands for one model can mix up their draft models

This is fixed. The last section says how, and the others describe it as it was. No reply was lost or wrong. An independent tester of the fixes of bugs 574 and 584 found it, with real processes.

## How it shows
A second command for the same model begins before the first has given its order. Both succeed, but in 10 of 20 such changes some anchors kept the former draft model.
And a second command that fails on one server still installs its draft model on the others, in three runs of three. `draftmesh doctor` reports anchors whose draft models differ, and `draftmesh draft-model` mends them.

## Cause
An anchor keeps one folder for each model that has been tried, and each trial replaces it. The order names only the model.

## What was considered
The order could name the draft model too, with a folder for each pair. That has not been tried.

## Test
`a_trial_keeps_the_draft_model_of_a_command_that_has_yet_to_give_its_order` shows the first case, and is expected to fail.

## How it was closed
The order names the draft model too, by its digest, and the ledger keeps that for anchors that make the change late. A trial keeps a draft model apart, under its digest, and the anchor moves it
into the model's folder as it changes. So no trial alters what another command's order installs. A second order with another draft model is refused.

A folder for each pair, as considered above, would have stored the target model once for each draft model. The test is
`a_change_installs_the_draft_model_of_its_order_whatever_other_commands_have_tried`.
