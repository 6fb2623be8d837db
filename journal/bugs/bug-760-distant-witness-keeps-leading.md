# Bug 760: a distant witness kept the leadership, and nothing was served

## How it showed
An independent check of replication had a witness at a round trip of 170 ms win an election. Every request got 503, and `/health` gave 200.

## Cause
A successor needed an answer to a heartbeat that was sent under 150 ms ago. The witness refused proposals, but answered pings.

## Fix
A follower's silence now allows for the measured round trip, wherever a leader judges it. A witness that takes no proposals answers no pings or reads either, so no anchor claims to serve.

## Test
`a_distant_witness_that_wins_an_election_hands_over`. Every case of the liveness check also asserts that no anchor serves while nothing commits.

## Cost
A leader notices the loss of a distant follower up to two round trips later. In the simulation the fault pauses commits for 2.8 s at 150 ms, and for 4.4 s at 300 ms.
