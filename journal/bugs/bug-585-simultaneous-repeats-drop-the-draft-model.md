# Bug 585: simultaneous repeats of a change of model dropped its draft model

## How it showed
An independent tester of the fix of [bug 574](bug-574-repeated-order-drops-its-draft-model.md) found it. While a change with `--draft-model` waited, the tester kept repeating it without that flag, three
commands at a time. In 10 of 20 changes an anchor ended up with no draft model, and some repeats failed with "Directory not empty".

## Cause
A trial moves the model's earlier folder away before it puts its own there. Another trial that looked for a draft model in between found none, and then replaced the folder with one that had none.

## Fix
Trials still run side by side, but take turns to inherit the draft model and replace the folder. A crash between the two renames can still leave an anchor without the new files.

## Test
`simultaneous_trials_of_one_model_keep_its_draft_model`, in `anchor/src/model_folder.rs`, replaces the folder 200 times from eight threads, and fails without the lock.
The tester's case was not run again.

## Cost
None.

## Independent check
With real processes, 20 changes of 20 were right.
