# Bug 139: restarting every anchor with another model's file cut the running replies

## How it showed
An operator stopped every anchor while a reply was running, and started them with another `--model` file. The reply was cancelled where it stood. If the vocabulary differed, the tokens that it had delivered were erased too.
Starting the old model again did not bring it back. This broke D12 in [the list](../docs/verdicts.md).

## Cause
The fix of [bug 17](bug-17-another-model-spells-old-tokens.md) made the change as soon as one anchor joined with the new file, since no anchor had the old model any more.

## Fix
The ledger refuses the new file while a stream is running. Each anchor exits, with a message that says to start the old model and let the replies finish. Their grace periods do not run meanwhile.

The old file may be gone, so the refusal lasts for one `--retention`. An anchor that is started again after that cancels the replies and makes the change, and the message says when that will be.
The ledger's clock stops when the anchors exit, so this time is measured by dates. Each anchor's date is compared only with its own at its first refusal, and a start of the old model begins the count again.

## Test
- `a_restart_with_another_file_cuts_no_accepted_reply`
- `unfinished_replies_are_given_up_only_once_one_anchor_has_been_refused_for_a_whole_retention`
- `anchors_refuse_another_model_until_the_old_one_has_finished_its_replies`, with whole anchors

The tests of bugs 17 and 27 restart the anchors while a reply runs. They now do so twice, a retention apart, and expect what they did before.

## Cost
A cluster whose old model is gone stays down for one retention. Something that restarts failed anchors by itself gives the replies up after that time, as does a clock that is put forward by that much.
The ledger's `Join` command, its outcome and the state have new fields.

## Independent check
None yet.
