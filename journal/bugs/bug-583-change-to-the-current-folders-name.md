# Bug 583: a change back to an earlier fingerprint stopped every anchor for good

## How it showed
An independent tester of the fix of bugs 572 to 574, which caused it, changed `chat-template` with `draftmesh model`, started afresh without that setting, and made the same change again.
Every anchor then exited at every start, until the file `old-settings` was deleted. Nothing was lost.

## Cause
A model's folder is named after the fingerprint that it had when it was tried. The current folder therefore had the new model's name already, so the anchor found nothing to change to, and kept loading the old settings.

## Fix
Before a tried model would take the current folder's name, the current files are linked into a folder with another name.

## Test
`a_change_is_made_although_the_current_folder_is_named_after_the_new_model` fails without the fix.

## Independent check
With real processes, the first cases passed, as did a kill of all anchors after the renaming. An anchor that was down while a change went back can still keep that change's draft model.
