# Bug 572: an edited setting kept the old model from coming back

## How it showed
An independent tester of the fix of [bug 548](bug-548-crash-during-a-change-of-settings.md) found it. The tester edited `chat-template`, ran `draftmesh model`, and damaged the new file after
its trial. Every anchor failed to start three times, loaded the old files, and then changed to the new ones again. The service gave 503 until the setting was taken out. That broke D12 in
[the list](verdicts.md).

## Cause
An anchor that gave up the new model loaded the old files with the edited settings. That made a third fingerprint, which the ledger did not take for the old model, so it told the anchor to change.

## Fix
An anchor that has `old-settings` now always loads the old model's files with them, and logs a warning if the operator's settings differ. The edited settings apply only to the folder that was tried
with them. This replaces the second start with which bug 548 was first fixed. If the cluster goes back, `old-settings` is kept, so a later crash does no harm while the setting is still edited.

## Test
`the_old_model_comes_back_with_its_settings_if_the_new_one_will_not_start`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
In the tester's cases, with one anchor and with three, the old model serves again and the command fails.

## Cost
After a change that went back or was never ordered, the anchor keeps the former settings until another change completes, even if its ledger is emptied. Only its log says so.

## Independent check
With real processes, the first cases of bugs 572 to 574 held, and so did 33 changes of model, template and draft model under random kills. The check found bugs 583 to 586.
