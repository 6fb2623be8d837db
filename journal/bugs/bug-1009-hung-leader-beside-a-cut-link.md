# Bug 1009: a leader whose disk hung kept leading if one of its links was cut

## How it showed
An independent check of the core cut the link between the leader and one follower, and then made the leader's disk hang. The other two were healthy and connected, but nothing was served.

## Cause
A leader that commits nothing stepped down only if the voters that followed it were a quorum by themselves. It could not count the one that it did not reach. Its heartbeats meanwhile kept the third from voting.

## Fix
A leader that has stalled asks the other voters whether they can call a quorum without it, and steps down if one can.

At first any leader that had stalled did so. An independent check found that leaders then gave way every 1.5 s while a voter that they needed was copying the ledger, so the copy never ended (bug 1055). Now the leader's own disk must have stored nothing beyond the last commit.

Stepping down whenever it stalls was not built. Beside a dead voter that would add an election to every slow commit.

## Cost
A few small calls each second while a leader is stalled. A voter of release 0.2 is not asked.

## Test
`a_leader_whose_disk_hangs_is_replaced_although_it_cannot_reach_one_voter`, with and without a witness.
