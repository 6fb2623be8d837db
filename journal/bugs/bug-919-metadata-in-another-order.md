# Bug 919: a repeat of a response gets 422 if its `metadata` is in another order

This is open. An independent check of the clients found it.

## Cause
A response's digest covers its `metadata` in the order in which that was sent. Sorting it would change the digests and the seals that 0.2.0 made, so repeats would fail across an upgrade. Trying both digests has not been built.

## Test
`a_repeat_may_list_its_metadata_in_another_order` is expected to fail.
