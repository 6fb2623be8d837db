# Bug 328: a recovery waited for ever for a voter that could not copy the ledger

## How it showed
An independent check of [bug 274](bug-274-restarts-while-a-recovery-waits.md) ordered a recovery in which two of three voters had to copy the ledger afresh, and cut the link between the source and the one with the lower id.
The other could reach both, but no anchor served for as long as the cut lasted. Before the fix of bug 274 it and the source served within 0.2 s. The same happened if the first voter had another model, or a disk that took 0.9 s to sync.

## Cause
A voter let every voter with a lower id copy first, and assumed that they would. It cannot see whether they are able to.

## Fix
After every 2 s that a voter has waited, it passes over one more of those that it was letting go first (`Survey::takes_its_turn`). It still counts every voter that really is empty, so it sets its log aside only if the survey would then admit it.
If two begin at the same moment, both take their logs back after 5 s, and the turns begin again. On very slow disks [that used to repeat](bug-365-two-slow-voters-take-one-turn.md).

## Test
`a_recovery_completes_although_the_voter_that_should_copy_first_is_cut_off_from_the_source`, with three and five anchors, fails without the fix.
With it, three anchors served after 2.3 s with the cut link or the other model, and after 6.6 s with the slow disk.

## Cost
Such a recovery takes 2 s longer for each voter that is passed over. No format has changed.

## Independent check
The test fails with the fix switched off. In simulated time the check varied the delay of each voter's disk from 2 ms to 3 s, with three and five anchors, and cut one or two voters off from the source.
It **found that the restarts of bug 274 can come back** if a voter is passed over while it is already acting. That is [bug 365](bug-365-two-slow-voters-take-one-turn.md), which has since been fixed. It found no lost commit and no split.
The runs with real processes are under [bug 329](bug-329-waiting-voter-interrupts-a-copy.md). None of them cut a link.
