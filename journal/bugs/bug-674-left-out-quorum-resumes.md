# Bug 674: a quorum that a recovery left out resumed serving

## How it showed
It was a known issue, and an independent check showed it on real processes. Two of three anchors hung, the third was recovered alone, and the two woke. Both ledgers then confirmed new keys, and those of the old one got 401.

## Cause
Only a starting replica asked whether its ledger might go on, and even that one joined any ledger that was serving. A running replica only logged a warning.

## Fix
[One rule](../precedence.md) decides for both, and a replica that has stopped remembers it on its disk. That page has the cost.

## Test
`a_quorum_that_was_left_out_stops_when_it_meets_the_recovered_ledger_and_stays_stopped` and the two after it. They replace `a_voter_that_restarts_rejoins_a_side_that_still_serves_beside_a_recovered_one`, which required this bug.
`a_recovery_does_not_give_up_what_the_missing_anchors_commit_after_its_order` now expects the recovered side to serve, and still that both keep their disks.
