# Bug 95: a pilot with a good disk was taken for an old copy, and lost its commits

## How it showed
In simulated time, a lone anchor stopped while a newcomer was still a learner, and a recovery was forced on the newcomer. The first anchor
started again, out of its reach, and committed a text. When the two met, it cleared its log.

## Cause
[Bug 6](bug-06-restored-pilot.md)'s rule has a lone anchor yield to any log in which two anchors have voted. A recovery on a learner makes such a log, though the
cluster never grew. The same rule would have made the last member of a recovered cluster yield to an anchor that it had removed.

## Fix
A fork records whether only one anchor had voted before it. A lone anchor yields to such a fork only if it is completed, and the anchor has had no command since the
order. Otherwise both sides are kept. A log with any other fork counts as one that has grown, however few members it has left.

## Test
`a_recovery_on_a_newcomer_does_not_give_up_what_the_lone_anchor_commits_after_its_order` and
`the_last_member_of_a_recovered_cluster_does_not_yield_to_one_that_it_removed`.

## Cost
A fork has one more field, on disk and in messages. If a recovery on a pilot's learners fails, and the pilot then restarts, those learners must be emptied.

## Independent check
A pilot was crashed at many moments of a newcomer's promotion, with a slow or stalled disk, and 100 seeds of random faults and recoveries began while a pilot grew. No commit was lost.
