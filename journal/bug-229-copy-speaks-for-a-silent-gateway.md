# Bug 229 (open): the copy of a running gateway can end the original's streams while that is silent

It is left from [bug 217](bug-217-gateway-copied-while-it-runs.md). It was found by reading, and shown in simulation and with two real processes that had one id. It has not been tried on real virtual machines.

## How it showed
A virtual machine is copied from its memory while its gateway runs. At any later time, one of the two gateways is paused or cut off for longer than `--grace`. Its clients lost the rest of their replies in two cases:

- The other exits, and the silent one is not heard again before its streams are given up.
- The other still runs. The anchors ask it about the silent one's streams, and it releases them.

By reading, the two also made the same ids for streams without an `Idempotency-Key`, so that one's request could be refused as a conflict with the other's.

## Cause
Both have the same id, so the ledger takes what one does for the act of the other.

## Fix
A gateway counts ten ticks a second while it is linked, and says the count on every link. Its `Hello` has the count too, and says which of its connections the link is for. One process has one link at a time for each.
So if an earlier link has said a higher count than a later one began with, the anchor has heard two processes, whether together or in turn (`gateways/copies.rs`).

It sends a nonce on the later link, and asks nothing there about abandoned streams. That gateway derives a new seed from the nonce, takes a new id and a new lock, and greets every anchor again, so that the new id holds the streams that it follows.
The ledger stops believing any exit of the old id, whose lock is now on two machines.

The first form of this fix looked for two links that lasted together for 2 s. It missed a copy that started while its original was silent, and could take a link that ended late for a second process.

## What is left
The original's streams can still be lost in three cases. Restarting both gateways after the copy prevents them all.

- The original falls silent as the copy is made, or within the half second for which a copy goes on counting before it finds its links dead. The anchors see exactly what they would if the machine had been moved and not copied.
  The one process that they hear is then the gateway, and its releases and its exit must be believed. Only the hypervisor knows the difference.
- The copy exits without ever linking, and a node beside it reports that while the original is silent. The anchors see exactly what they would if the original had hung and been killed.
- An anchor has restarted, or has not been linked to the original, since the copy was made, and asks the copy about a stream before another anchor has exposed it. Each anchor keeps the counts in its memory.
  Keeping them in the ledger would narrow this case. But a count that one anchor commits can overtake a `Hello` on its way to another, so one process would be taken for two.

## Test
- With real gateways and whole anchors, `a_gateway_and_its_copy_each_keep_their_replies_while_only_the_other_is_heard` and `a_gateway_keeps_its_reply_if_its_copy_starts_while_it_is_cut_off`.
- With whole anchors, `a_copy_that_has_been_heard_beside_its_original_cannot_end_the_originals_streams` and the test after it. The next shows that one process is not taken for two.
- In the gateway, `a_gateway_that_has_been_copied_takes_one_new_id_and_makes_other_ids_for_its_streams`.
- For what is left, `a_gateway_is_not_taken_for_dead_when_its_copy_exits_while_it_is_silent` and `a_silent_gateway_keeps_its_streams_while_its_copy_runs` are expected to fail.

## Cost
The link has two more messages, one of which is sent ten times a second, and `Hello` two more fields. The real exit of the process that keeps the old id goes unseen, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).
If both take new ids, or the other is gone for good, as when a machine is put back to a snapshot of its memory, no one answers for the old id. Those of its streams that are then abandoned stay `in_progress` in the same way.

## Independent check
Two real gateways were given one seed and one lock. With the first form of the fix, each kept its reply through a pause if both had been heard together, and the streams whose clients had left were released.
A copy that started while its original was paused cancelled a reply after 81 of 300 tokens. The check therefore replaced the 2 s by the count, with which that reply came whole and the other results stayed the same.

With either form, one gateway with two addresses for an anchor kept its id and its reply while its links were reset, left half open, dropped silently or made to trickle, and while it and the anchors were paused.

[A later check](check-after-the-fixes.md#a-sixth-check) looked only for a gateway that the count takes for a copy of itself. In 15 runs of real processes under load, gateways started 109 times and made 1023 links to anchors.
They were paused, cut off, killed and restored from old disks, and their links lost packets or were reset. None logged that it took a new id.
No gateway was copied in those runs, so only the count's author has checked that it exposes a copy.
