# Bug 329: a voter that waited to copy the ledger kept interrupting the one that was copying it

## How it showed
An independent check ran the case of [bug 274](bug-274-restarts-while-a-recovery-waits.md) with real processes. The recovery completed, but the first voter to copy the ledger restarted halfway, took its old log back, and began again.
In simulated time, with the source's entries held up behind its snapshot, it did so about twice a second. So a recovery would never complete if the entries before the fork took much over 0.2 s to arrive.

## Cause
The source's snapshot may be from before the fork. Until the copy passes the fork, it counts as a short log of the old branch. The voter that waits for its turn has a longer log of that branch, and keeps calling.
`watch_callers` compared the two, and restarted the copying voter so that it would follow the longer log.

## Fix
While a replica has a leader, it does not yield to a caller whose branch its own has left by a completed recovery (`membership/branches.rs`). The whole log that it is copying would not yield to that caller either.
A newer log still cancels a recovery that is pending, and a replica that has no leader behaves as before, [unless it has set its log aside](bug-364-slow-disk-hides-the-leader-of-a-copy.md).

## Test
`a_voter_goes_on_copying_the_ledger_although_one_that_waits_has_more_of_the_old_branch` fails without the fix, with three such restarts in 1.5 s.

## Cost
None. No format has changed.

## Independent check
The test fails with the fix switched off. The check **found that a slow disk gets round the fix**, which is [bug 364](bug-364-slow-disk-hides-the-leader-of-a-copy.md), now fixed. It found no lost commit and no split.

- Four servers ran the first case as real processes, with the fourth down, while clients asked for replies and added keys. With fast disks the cluster served 1.2 s after the order, and no voter took its log back.
  Other runs killed the first voter just after it had a leader, or delayed the voters' syncs. In every run each reply was right, and each key that had been added worked on both voters after the source was killed.
- In simulated time, twelve seeds held the source's entries up for as long as 8 s, so that the waiting voters passed over the one that was copying. Nine then restarted or isolated anchors. All completed, with the source's commits.
