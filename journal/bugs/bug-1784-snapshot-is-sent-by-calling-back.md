# Bug 1784: a blocked port and one dead machine stopped a cluster with a witness

**Found by** an independent check of the ledger.

## How it showed
The others could not call one anchor, and the leader died. If the logs had been compacted since the block began, nothing was served until the port was opened.

## Cause
Only the blocked anchor could reach a quorum, so it asked for the longest log. Entries came back on its own link, but the source sent a snapshot by dialling it. The earlier test cut links only in both directions.

## Rule and fix
Every answer travels on the link of its question. The source now answers that the entries are gone, and the asker pulls the snapshot as it does [for erasure](bug-1714-text-stays-until-an-anchor-may-vote.md).
A source that does not serve answers a pull only from a replica that is copying under a later ballot than its own.

## Cost
None. The old call remains for an asker of 0.4.0, which knows no other way.

## Test
`a_voter_that_no_other_can_call_copies_their_compacted_log_and_is_elected`.
