# Bug 202: an anchor that was once short of descriptors never saw a gateway exit again

It came with the fix for [bug 149](bug-149-live-gateway-taken-for-dead.md), and was found by reading.

## Cause
An anchor reads its machine's identity from `/proc` when it first looks for a gateway's exit, which may be long after its start. A failure then was remembered until the anchor restarted.
So the responses of a gateway that died beside it stayed in progress, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md), unless another gateway ran there.

## Fix
Only a success is remembered.

## Test
`a_machine_that_could_not_be_identified_is_identified_later_and_for_good`

## Cost
None.

## Independent check
The test fails if a failure is remembered. A real shortage of descriptors was not tried.
