# Bug 754: `anchors recover` on a witness alone said that the cluster was serving

## How it showed
An independent check of replication stopped all three anchors, and ran the command. Nothing was served afterwards.

## Cause
The command took a ledger that commits for a cluster that serves.

## Fix
It now says, before it asks and again at the end, that nothing is served until an anchor returns or joins. It does not refuse, since new servers can join only a ledger that has a leader.

## Test
`a_recovery_on_the_witness_alone_does_not_claim_that_anything_is_served`.
