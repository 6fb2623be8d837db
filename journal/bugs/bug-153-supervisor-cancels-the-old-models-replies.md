# Bug 153: a supervisor's restarts cancelled the replies that were kept for the old model

## How it showed
An independent check started every anchor with another `--model` while a background response ran, and started each again 2 s after it exited, as the package's units do. After one `--retention` the anchors
made the change, and the response was gone, although no one had ordered that. It broke D12 and R10 in [the list](verdicts.md).

## Cause
The fix of [bug 139](bug-139-restart-with-another-file-cuts-replies.md) took a start that came one retention after the first refusal for the operator's word that the old model was gone.

## Fix
The anchors refuse for as long as the replies are unfinished. Their message gives the old model's fingerprint, and an operator who has lost that model starts them with `--cancel-replies-of FINGERPRINT`.
The flag names one model, so it does not cancel a later model's replies if it is left in the settings. No date is compared any more.

## Test
`anchors_refuse_another_model_until_the_old_one_has_finished_its_replies` now restarts the anchors long after their first refusal. `unfinished_replies_are_given_up_only_if_the_operator_names_their_model` replaces the test of the dates.
The tests of bugs 17 and 27 give the flag where they used to wait, and expect what they did before.

With real processes, on one anchor and on three, the response now outlasts such restarts for nearly four retentions, and the old model finishes it.

## Cost
A cluster that was started with the wrong file stays down until an operator acts. One whose old model is gone no longer has to wait. The ledger's `Join` command and its outcome have other fields.

## Independent check
An independent check stopped real clusters in the middle of a reply, started them with another model, and followed each piece of the error's advice. It found [bug 187](bug-187-advice-for-unfinished-replies-fails.md)
and [bug 188](bug-188-abandoned-reply-outlives-its-model.md), which are fixed. The test of the dates had asked for the very loss that this bug is, and its replacement is stricter. The other changed tests differ only in how they reach the new model.
