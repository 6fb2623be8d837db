# Bug 548: an anchor that crashed during a change of `chat-template` could not start again

## How it showed
An independent tester of the operator's tools found it. The tester edited `chat-template` and ran `draftmesh model`, as [the guide](../../docs/operating.md#changing-the-model) says, and killed
a pilot's anchor, or all three of a cluster, while the change waited for a reply. They exited at every start, and the service gave 503 until the setting was taken out again.
That broke D12 and A13 in [the list](verdicts.md).

## Cause
A model's fingerprint depends on its files and on two settings, `chat-template` and `context-tokens`. A change kept the old files, but the old settings were only in the memory of the running anchor.
After a crash it loaded the edited ones, and the ledger refused it, since the old model had a reply to finish.

## Fix
When another model has passed its trial, the anchor writes the settings that it runs with, including the template's text, to `old-settings` in its models' folder. If it restarts, it
loads the old files with those settings and logs a warning. (At first it did so only after a refusal, which left bugs [572](bug-572-edited-setting-keeps-the-old-model-out.md) and [573](bug-573-absent-anchor-keeps-the-old-folder.md).)
The restart that completes the change uses the edited settings, and the file is deleted
with the old model. The ledger still checks the fingerprint at each start.

An anchor that restarts after the edit but before the trial is refused as before, and says to restore the setting. No change has been ordered then.

## Test
`a_change_of_settings_carries_on_although_the_anchor_crashes_while_it_waits`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
In the tester's cases, with one anchor and with three, the reply now finishes and the change follows.

## Cost
If a trial passed and no order followed, an anchor that restarts goes on with the former settings, and only its log says so.

## Independent check
The change completed after repeated kills of one, two and three anchors. The check found bugs 572 and 573.
