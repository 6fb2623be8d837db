# Bug 941: emptying the rival's disk did not end a split

## How it showed
An independent check emptied the `--data` of an anchor that had been recovered alone by mistake, as the manual allows. All three anchors then waited for a later copy of the ledger.

## Cause
The emptied anchor's secrets folder still said that its lost ledger had replaced the other. That is ignored while the other serves, but [the rule of precedence](../precedence.md) now stops it.

## Fix
A replica notes the voters of a replacement that it meets as a rival. The record no longer counts once all of them answer with logs that are empty, or of this ledger.
Ignoring it always would let a replaced quorum resume unnoticed when a recovered anchor loses its disk, with no split ever reported.

## What is left
The anchors still wait if only some of the rival's voters are among those that they ask, as when one is a voter of their own ledger and another only a learner.
The manual says that emptying the rival's disks ends the wait, so this part is open, and no cure has been built. A forced recovery ends the wait and keeps what the stopped ledger had committed.

A gateway that has served from the rival still refuses the ledger that it replaced, as in the previous release, and also needs a forced recovery.
That breaks no promise, since gateways are promised never to go back to a ledger that was replaced.

## Test
`emptying_the_recovered_side_ends_a_split_although_its_record_of_the_membership_is_kept` passes.
`emptying_the_recovered_side_ends_a_split_although_one_of_its_voters_is_a_learner_of_the_other` is expected to fail.
