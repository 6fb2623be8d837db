# Bug 1053: gateways refused a ledger that was recovered from an image of release 0.2

## How it showed
An independent check of the operator's tools upgraded a service, recovered its directory, and then recovered it again on one node, from an image of before the upgrade. Requests with an idempotency key got 503 from then on.
The run had also forgotten a cell, which turned out to play no part. With an image from after the upgrade, the same steps passed.

## Cause
The recovered ledger ran version 20 until its other members returned. That version cannot record that an operator accepts a loss, and the step was skipped on the assumption that no gateway had seen a history.
These gateways had, so they waited for `anchors choose`, as `status` said.

## Fix
The node that takes the order keeps the steps that version 20 lacks, and commits them in order once version 21 is in force. A directory then notes that private chats may be lost and reads its cells again, before gateways are told to use it.
After a `recover` or `choose` in the middle of an ordinary upgrade, that costs one more reading of the cells when the upgrade ends.

## What is still open
The steps wait in memory, since a disk that was rolled back would accept a loss that no operator has seen. If that node restarts first, gateways still refuse the ledger, and `status` asks for `choose`.
They also refuse it for as long as an absent member holds the version back.

Two cures were considered, and neither was built. Giving the steps to every member's memory does not help a recovery on one node, and each copy would be one more acceptance that might be committed late.
The other is to commit a marker under version 20, as [bug 991](bug-991-choose-opens-a-private-chat.md) does, and to make the acceptance the first timeline of version 21, with an id that depends only on the marker. A rolled-back disk would then repeat the same acceptance, which gateways do not take for a new one.
That looks sound, but a directory's steps and the records of private chats must be committed before the acceptance, and do not fit in such a marker. Until then the fault is safe: gateways give 503, and `status` names the command.

## Test
`a_loss_that_is_accepted_under_the_previous_version_is_announced_once_the_version_rises` shows the fix.
`a_loss_that_is_accepted_under_the_previous_version_is_announced_although_its_anchor_restarts` shows that a restart loses the steps, and is expected to fail. No test shows the wait for an absent member.
