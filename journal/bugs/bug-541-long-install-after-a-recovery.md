# Bug 541: after a forced recovery, an anchor never rejoined if the snapshot took over 5 s to install

## How it showed
An independent tester of the fix of [bug 365](bug-365-two-slow-voters-take-one-turn.md) found it, with real processes. The ledger held 100 MiB, and 120 ms were added to each sync of the two anchors that returned.
Each took its old log back ten times in 150 s, and the recovered anchor served alone meanwhile. With a small ledger, syncs of 0.9 to 2.5 s did the same in five runs of five. Nothing was lost.

## Cause
A replica that has set its log aside takes it back after 5 s with no leader. It hears nothing from its leader while it installs a snapshot, so a long installation looked like the leader's death.

## Fix
The time of an installation no longer counts. The whole snapshot has arrived by then, so the installation ends whether or not the leader lives.

## Test
`a_voter_rejoins_after_a_recovery_although_the_snapshot_takes_long_to_install` fails without the fix.

## Cost
If the source dies during an installation, the voter takes its log back only after that has ended.

## Independent check
With real processes, all anchors served after 18 s in the first case, and after 87 s with a small ledger and syncs of 1.5 s. None took its log back. They also rejoined when the source was killed or paused during the copy,
and when the voter lost power.
