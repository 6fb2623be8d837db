# Bug 91: voters that returned together served beside the learner that had been recovered

## How it showed
In simulated time, one anchor of three was away long enough to lose its vote. The other two died, and a recovery was forced on the first. When the two started again on a
sound network, they served their old ledger beside it, in six seeds of six. Both sides committed, so the ledger stayed split.

## Cause
A voter that restarts asked only the other voters, and none of them had been part of the recovery. They had elected a leader and committed before the recovered anchor's calls could stop them.

## Fix
A voter that starts also asks the learners, for at most 0.3 s in each round. It heeds only one whose ledger comes from a later recovery. It still does not wait for a learner, so voters
that return out of the recovered anchor's reach do go on without it, as the command warns.

## Test
`voters_that_died_together_follow_the_learner_that_was_recovered_when_they_return_together`.

## Cost
While a learner is switched off or hung, a voter's restart takes about 0.6 s longer.

## Independent check
With clocks that agree, nothing was found. If the learner's clock is slow, the voters still served beside it, which was [bug 133](bug-133-voters-beside-a-learner-with-a-slow-clock.md).
