# Bug 758: a ledger that had a quorum was said to have none

## How it showed
An independent check of the operator's tools found it. With two anchors drained and the third dead, clients got 503 with "the ledger has no quorum", though the cure was `anchors resume`. The same was said when the only default cell had been forgotten, and a lost stream was called erased.

## Cause
`Refusal::Unavailable` and `Refusal::Erased` each have several causes, and their texts named only one.

## Fix
Their texts claim no more than is known. The gateway names the cause where it can see it: no anchor serves, or there is no default cell. `status` says when all anchors that answer are drained.

## Cost
The messages changed. The statuses and codes did not.

## Test
`drained_anchors_are_not_reported_as_a_lost_quorum` and `a_client_is_told_if_the_only_default_cell_has_been_forgotten`.
