# Bug 17: after a restart with another model, old replies were spelt or continued by it

## How it showed
Every anchor was stopped and started again with another `--model`, as docs/operating.md says. Stored replies then came back with 200 and
other text. A reply that had been running went on from the old model's tokens with the new model's, or aborted its anchors.

## Cause
The ledger recorded the model only if `--model` was a folder. Otherwise anchors compared their models with each other, and never with what
was on their disks.

## Fix
Every anchor now joins with the fingerprints of its model and of its vocabulary, and the ledger records them. Anchors whose model is a plain file
share a ledger only with equal models. So when one of them joins with another model than the recorded one, a quorum has been restarted with it, and
the ledger makes the change there and then. It cancels the replies that were running, ends every other session, and erases the stored replies unless
the vocabulary is the same. An anchor that differs from the majority is refused, as before.

The cut replies were [bug 139](bug-139-restart-with-another-file-cuts-replies.md). Since its fix, the anchors first refuse to start, so that the old model can finish them.

Erasing the finished replies of another vocabulary is not counted as a bug. The operator chose the change, `draftmesh model` has always been documented to do the same, and the new model could only misspell them.

## Test
`a_model_with_another_vocabulary_neither_spells_nor_continues_the_old_models_tokens` and
`anchors_that_are_restarted_with_another_file_continue_and_misread_nothing_of_the_old_model`.

## Cost
The ledger's `Join` command and its state have new fields.

## Independent check
An independent check followed the documented procedure to a real model and back, and started one anchor with a wrong file or folder, before and after the others. No stored reply changed. With `--trust-disk`, an anchor that started first
was never refused, and waited for ever with no word about its model. It now stops with the usual message (`an_anchor_with_a_trusted_disk_and_another_model_is_refused_although_it_started_first`).
