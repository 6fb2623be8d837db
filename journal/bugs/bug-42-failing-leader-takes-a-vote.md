# Bug 42: a failing leader took a healthy anchor's vote

## How it showed
The leader lost its path to one follower, and died 14 s later. The two healthy anchors served nothing until a recovery was forced.

## Cause
The leader judged a voter's silence by its own hearing alone. It made itself one of two voters, although the fault was its own.

## Fix
Every voter now listens for every other (`membership/silence.rs`). Before it takes a vote, the leader asks them all, and each tries for one more
second to reach the silent voter. The vote is taken only if most voters report the silence and none hears that voter.

## Test
`a_leader_that_cannot_reach_a_healthy_voter_leaves_it_its_vote_and_can_then_die` and
`no_vote_is_lost_when_a_long_partition_of_all_heals_for_one_anchor_a_moment_later`.

## Cost
Replicas have two new requests. Each voter that does not lead calls each other such voter twice a second. While a voter's silence is in
doubt, other changes of membership take up to 1.3 s longer for each step.

## Independent check
A reading for other ways in which one faulty anchor could take a healthy one's vote found none.
