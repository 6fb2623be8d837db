# Bug 702: a dead voter lost its vote although no learner could take it

## How it showed
An independent check of replication ran seven members with a witness on sites aabbcca, and stopped one on c. Five voters were left, and after one more death a restart waited for the dead.

## Cause
Any healthy learner counted as a replacement, even if its site had no room for another vote.

## Fix
A locked voter that is silent loses its vote only if the choice of voters without it has as many as the choice with it.

## Test
`a_silent_voter_does_not_lose_its_vote_to_a_learner_whose_site_has_no_room`.

## Cost
None was found.
