# Bug 573: an anchor that was down during a change of settings kept the old model's folder

## How it showed
An independent tester of the fixes of bugs [547](bug-547-change-of-model-undoes-a-draft-model.md) and [548](bug-548-crash-during-a-change-of-settings.md) found it. One anchor of three was down
while a change of `chat-template` completed. It came back with the former draft model and the former name of the model, although the command reported success. One crash of that anchor during the next
change had that change called off, and after another crash it exited at every start.

## Cause
The old files with the edited settings already had the new fingerprint. The ledger accepted the anchor, so it never switched to the folder that had been tried. Later it mistook that folder for a model
to change to.

## Fix
The fix of [bug 572](bug-572-edited-setting-keeps-the-old-model-out.md) cures this too. The anchor comes back as the old model, is refused, and changes its folder as after any other change that it missed.

## Test
`an_anchor_that_was_down_during_a_change_of_settings_takes_the_files_that_came_with_it`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
The tester's case now ends with the new draft model on every anchor.

## Cost
Such an anchor loads a model twice before it serves.
