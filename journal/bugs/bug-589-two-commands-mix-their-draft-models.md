# Bug 589 (open): two `draftmesh model` commands for one model can mix up their draft models

No reply is lost or wrong. It is what the fixes of bugs 574 and 584 leave, and an independent tester of those found it, with real processes.

## How it shows
A second command for the same model begins before the first has given its order. Both succeed, but in 10 of 20 such changes some anchors kept the former draft model.
And a second command that fails on one server still installs its draft model on the others, in three runs of three. `draftmesh doctor` reports anchors whose draft models differ, and `draftmesh draft-model` mends them.

## Cause
An anchor keeps one folder for each model that has been tried, and each trial replaces it. The order names only the model.

## What was considered
The order could name the draft model too, with a folder for each pair. That has not been tried.

## Test
`a_trial_keeps_the_draft_model_of_a_command_that_has_yet_to_give_its_order` shows the first case, and is expected to fail.
