# Bug 1053: gateways refused a ledger that was recovered from an image of release 0.2

## How it showed
An independent check of the operator's tools upgraded a service, recovered its directory, and then recovered it again on one node, from an image of before the upgrade. Requests with an idempotency key got 503 from then on.
The run had also forgotten a cell, which turned out to play no part. With an image from after the upgrade, the same steps passed.

## Cause
The recovered ledger ran version 20 until its other members returned. That version cannot record that an operator accepts a loss, and the step was skipped on the assumption that no gateway had seen a history.
These gateways had, so they waited for `anchors choose`, as `status` said.

## The first fix
The node that took the order kept the steps that version 20 lacks in memory, and committed them once version 21 was in force. A restart of that node lost them, and an absent member held them back for as long as it stayed away.
Giving the steps to every member would not have helped a recovery on one node, and a marker under version 20 had no room for a directory's steps.

## Fix
[Release 0.2 is now refused](../shutting-out-0.2.md), so nothing has to wait for it. A recovery founds its ledger at version 21 or later, and any other ledger of version 20 is raised without its absent members. The steps are committed at once, and the queue is deleted.

## Cost
A member that returns with release 0.2 must be upgraded before it can rejoin.

## Test
`an_accepted_loss_is_recorded_although_a_member_of_an_earlier_release_is_away` restarts the anchor that took the order, and the absent member never returns.
