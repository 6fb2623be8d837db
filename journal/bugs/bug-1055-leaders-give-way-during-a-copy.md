# Bug 1055: leaders kept giving way while a voter copied the ledger

## How it showed
An independent check of the fix of bug 1009 emptied two disks of three anchors and a witness, with a snapshot of 65 MB and links of 100 Mbit/s. The leader changed every 1.5 s, and the copy never ended.

## Cause
That fix had any leader that committed nothing step down if the others could call a quorum without it. A voter that is still copying answers such calls, but cannot store an entry.

## Fix
For that reason, a leader now steps down only if its own disk has stored nothing beyond the last commit. It costs nothing.

## Test
`a_leader_stays_if_commits_wait_only_for_a_voter_that_any_successor_would_need`
