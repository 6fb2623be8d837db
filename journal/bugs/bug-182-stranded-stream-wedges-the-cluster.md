# Bug 182: a stream that fitted nowhere wedged a drain, and made an outage of a change of model

## How it showed
An independent check found both in tests of the ledger. The fix for [bug 169](bug-169-accepted-replies-give-way.md) had brought them in. While a stream was too large for
every anchor, the drain or removal of its last owner never finished. And once a change of model had been ordered, every new request got 429 for as long as that stream waited.

## Cause
An orphan is listed under its last owner, and a drain waits until that list is empty. A change of model admits no stream while it waits for the running ones.

## Fix
When such a stream has waited for 30 s, the leader lists it under an anchor that is not draining, and the old model takes requests again.

## Test
- `a_stream_that_fits_nowhere_holds_up_neither_the_drain_nor_the_removal_of_its_last_owner`
- `the_old_model_goes_on_serving_while_a_change_waits_for_a_stream_that_fits_nowhere`

## Cost
The ledger has one more kind of decision. The change of model itself still waits, since accepted replies must finish under the old model.

## Independent check
Reading the code that parks a stream found no fault. An attempt to strand a stream on real processes failed, so only the ledger's tests exercise this fix.
An anchor does not start with a cache that is smaller than the model's context. A shorter `--context-tokens` counts as another model, which is refused while a reply is unfinished.
