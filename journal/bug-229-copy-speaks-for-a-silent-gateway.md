# Bug 229 (open): the copy of a running gateway can end the original's streams while that is silent

It is left from [bug 217](bug-217-gateway-copied-while-it-runs.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it showed
A virtual machine is copied from its memory while its gateway runs. At any later time, one of the two gateways is paused or cut off for longer than `--grace`. Its clients lost the rest of their replies in two cases:

- The other exits, and the silent one is not heard again before its streams are given up.
- The other still runs. The anchors ask it about the silent one's streams, and it releases them.

By reading, the two also made the same ids for streams without an `Idempotency-Key`, so that one's request could be refused as a conflict with the other's.

## Cause
Both have the same id, so the ledger takes what one does for the act of the other.

## Fix
A gateway's `Hello` now says which of its connections the link is for. One process has one link at a time for each. So an anchor that has two such links for 2 s is hearing two processes (`gateways/copies.rs`).
It sends a nonce on the later link. That gateway derives a new seed from it, takes a new id and a new lock, and greets every anchor again, so that the new id holds the streams that it follows.
The ledger stops believing any exit of the old id, whose lock is now on two machines.

## What is left
Both cases remain until the two processes have been linked to one anchor together for 2 s. That matters if the original falls silent as the copy is made, and stays so for longer than `--grace`.
Restarting both gateways after the copy prevents it.

If the original is never heard after the copy, the anchors cannot fix it. They see exactly what they would if the machine had been moved and not copied. The one process that they hear is then the gateway, and its releases
and its exit must be believed. Only the hypervisor knows the difference. A chain of nonces from link to link could also expose two processes that are heard in turn and never together, and has not been built.

## Test
- With whole anchors, `a_copy_that_has_been_heard_beside_its_original_cannot_end_the_originals_streams`. The test after it shows that one process is not taken for two.
- In the gateway, `a_gateway_that_has_been_copied_takes_one_new_id_and_makes_other_ids_for_its_streams`.
- For what is left, `a_gateway_is_not_taken_for_dead_when_its_copy_exits_while_it_is_silent` and `a_silent_gateway_keeps_its_streams_while_its_copy_runs` are expected to fail.

No test joins a real gateway and its copy to real anchors, since a second process cannot take the same lock on one machine.

## Cost
The link has one more message, and `Hello` one more field. The real exit of the process that keeps the old id goes unseen, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).
If both take new ids, or a link that was given up takes over 2 s to end, no one answers for the old id. Those of its streams that are then abandoned stay `in_progress` in the same way.
