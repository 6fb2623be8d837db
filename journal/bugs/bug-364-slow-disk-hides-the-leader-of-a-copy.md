# Bug 364: voters with slow disks were still interrupted while they copied the ledger

## How it showed
An independent check of [bug 329](bug-329-waiting-voter-interrupts-a-copy.md) ran its case as real processes, and delayed each sync of the two voters that had to copy the ledger. With a delay of 0.3 s they took turns to set their logs aside,
restart and take them back. No anchor served in the 50 s before the delay was lifted. With 50 ms on the first voter alone, that voter was interrupted once.
In simulated time the restarts went on for all of the 70 s that were watched, with three anchors and with five. Nothing was lost.

## Cause
The fix of bug 329 protected a copy only while its replica had a leader. A replica hears nothing from its leader while it writes the leader's snapshot, so on a slow disk the lease runs out.
That is just when the copy begins to look like a short log of the old branch, and the voter that was waiting for its turn interrupted it again.

## Fix
A replica that has set its log aside is protected in the same way whether or not it has a leader (`watch_callers` in `membership/branches.rs`). It still takes its log back after 5 s with no leader.

## Test
`a_recovery_completes_although_the_voters_that_must_copy_the_ledger_have_slow_disks` fails without the fix. With it, three simulated anchors serve after 4 s if the delay is 0.3 s, and after 12 s if it is 0.9 s. No voter takes its log back.
Real processes with a delay of 0.3 s served after 11 s, and each voter restarted once. The searches that order recoveries passed 80 new seeds.

## Cost
If the source dies during the copy, the voter may take up to 5 s longer to take its log back. No format has changed.

## Independent check
The test fails without the fix. A search in simulated time ordered this recovery with three or five anchors, and delayed the other voters' disks by up to 0.6 s. It added up to three faults of up to 8 s each:
the source was killed or isolated, a voter lost power or was isolated, or their link was cut in one direction or both. Then the disks were made fast again.
In all 96 seeds the recovery completed with no second order, and every anchor had the source's commands. The same was true without the fix, so the search shows only that the fix broke none of these cases.

By reading, the protection cannot outlast the copy, since `watch_aside` runs for as long as the replica does. No real processes were run. [Bug 365](bug-365-two-slow-voters-take-one-turn.md) was fixed later.
