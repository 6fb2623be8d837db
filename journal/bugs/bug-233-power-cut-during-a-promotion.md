# Bug 233: a loss of all power during a promotion could leave no anchor that could be elected

## How it showed
A change for [bug 138](bug-138-retired-anchors-with-no-record.md) moved the timing of a simulated founding, and `a_loss_of_all_power_at_any_moment_of_a_voters_return_needs_no_operator` then failed.
All three anchors came back with good disks, and waited for a leader until an operator forced a recovery. Nothing was lost.

## Cause
A learner that is about to vote helps to set the floor of the voters that restart, so it is [sent only committed entries](../dead-voters.md). That wait ends when its promotion is logged, since committing the promotion may need it.
The message that had been waiting was then sent as it was, with an uncommitted entry and without the promotion. The learner synced that entry, the voters' disks did not, and the power failed.
No voter could reach the floor, and the learner did not know that it might campaign.

## Fix
A message of uncommitted entries is extended as far as the receiver's promotion, if that has been logged (`rpc/client.rs`). The receiver writes them together, so its disk has either none of them or its vote too.
Raft is told only of the entries that it asked to have sent, and sends the rest again.

The extension is limited to 4 MB, so that the message fits on the link. If the promotion is further away, the message waits until its entries are committed or on the leader's disk. The leader can then reach the floor.

## Test
- `a_returning_voter_that_alone_has_the_entries_before_its_promotion_can_be_elected`
- `a_promotion_that_is_megabytes_behind_an_uncommitted_entry_leaves_a_candidate`

## Cost
A few entries are sent twice at a change of members. If over 4 MB is uncommitted then, a message may wait for one sync of the leader's disk.

## Independent check
The first fix sent the message as it was if the promotion did not fit. The check added commands of 0.7 to 1 MB to the stall, and no anchor could be elected in two of its timings. It added the wait for the leader's disk,
with which 132 combinations of timing and size recovered.

A second check saw the tests fail without the extension, and the second fail without the wait. All power was lost in 400 more runs, with random moments, disks and sizes, and each recovered. In 30 runs a message waited for a leader's disk
that had hung for good, and the other two committed again within 1.9 s.
