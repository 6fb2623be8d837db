# Bug 180: a copy of a corrupt leader could outvote the sound replica

## How it showed
An independent check of [bug 163](bug-163-two-voters-that-differ-both-serve.md) corrupted the leader's state in simulated time. In three ways another anchor
copied it, after which the only sound replica emptied its disk and all three served the damage:

- A third anchor returned to two voters, and was given a vote before the next checkpoint.
- A voter of three had been paused for 2.5 s, and caught up from a snapshot.
- The two voters restarted during their dispute, forgot it, and gave the third a vote.

## Cause
Every voter's digest counted alike, although a copy is no second witness. And a leader that had not yet compared its state was taken to be in no dispute.

## Fix
A replica that has installed a snapshot says so with its digest. It then counts towards no majority against a replica that has not, until a checkpoint at which
all the voters agree with it, or a majority that are not copies. A leader gives no learner a vote until its own state has agreed with a majority's since it started.

A replica forgets that it is a copy if it restarts. So one that already votes and restarts before the damage is cured still counts, and the majority wins, as D10 has it.

## Test
- `a_third_anchor_that_returns_before_the_next_checkpoint_does_not_outvote_the_sound_voter`
- `a_voter_that_was_away_and_copies_a_corrupt_leader_does_not_outvote_the_sound_one`
- `restarts_during_a_dispute_give_no_vote_to_a_third_anchor_that_copied_the_corrupt_voter`

## Cost
If a replica goes bad just as another copies the leader, three voters have no majority. The two that are not copies replay their disks, and if the damage is on a disk,
nothing is served until an operator empties it. A restarted leader promotes no one until it has digested its state. The answer to a request for a digest has one more field.

## Independent check
None yet.
