# Bug 139: restarting every anchor with another model's file cut the running replies

## How it showed
An operator stopped every anchor while a reply was running, and started them with another `--model` file. The reply was cancelled where it stood. If the vocabulary differed, the tokens that it had delivered were erased too.
Starting the old model again did not bring it back. This broke D12 in [the list](verdicts.md).

## Cause
The fix of [bug 17](bug-17-another-model-spells-old-tokens.md) made the change as soon as one anchor joined with the new file, since no anchor had the old model any more.

## Fix
The ledger refuses the new file while a stream is running. Each anchor exits, with a message that says to start the old model and let the replies finish. Their grace periods do not run meanwhile.

The old file may be gone, so the refusal at first lasted for only one `--retention`. That was [bug 153](bug-153-supervisor-cancels-the-old-models-replies.md), and it now lasts until an operator gives `--cancel-replies-of`.

## Test
- `a_restart_with_another_file_cuts_no_accepted_reply`
- `anchors_refuse_another_model_until_the_old_one_has_finished_its_replies`, with whole anchors

The tests of bugs 17 and 27 restart the anchors while a reply runs. They now do so twice, the second time with that flag, and expect what they did before.

## Cost
The cluster stays down until an operator acts. The ledger's `Join` command, its outcome and the state have new fields.

## Independent check
The ledger's test fails without the fix, and the scripts of bugs 17 and 27 hold on real processes. The changes to those bugs' tests alter only how the new model is reached.
The check found that the refusal overlooked abandoned streams ([bug 151](bug-151-change-of-model-cuts-a-paused-gateways-reply.md)), and that a supervisor's restarts ended it ([bug 153](bug-153-supervisor-cancels-the-old-models-replies.md)). Both are fixed.
