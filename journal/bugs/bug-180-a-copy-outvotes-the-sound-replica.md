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

The disk records that it is a copy, in the same commit as the snapshot. A copy that leads during a dispute hands over to a voter that is not one.

## Test
- `a_third_anchor_that_returns_before_the_next_checkpoint_does_not_outvote_the_sound_voter`
- `a_voter_that_was_away_and_copies_a_corrupt_leader_does_not_outvote_the_sound_one`
- `restarts_during_a_dispute_give_no_vote_to_a_third_anchor_that_copied_the_corrupt_voter`
- `a_voter_that_has_copied_a_corrupt_leader_does_not_outvote_the_sound_one_after_a_restart`
- `emptying_the_corrupt_voter_and_then_its_copy_ends_the_dispute_whoever_is_elected`

## Cost
If a replica goes bad just as another copies the leader, three voters have no majority. Each replays its disk, and if the damage is on a disk,
nothing is served until an operator empties it. A restarted leader promotes no one until it has digested its state. The answer to a request for a digest and the log's header each have one more field.

## Independent check
Each of the three voters was restarted or stopped at several times after the copy, in 60 runs. At first a copy forgot that it was one when it restarted, and the sound
voter was then emptied. A copy that led could also pass the damage to each voter that the operator emptied. Both are fixed as above. Stopping the sound voter lost it too, which is [bug 181](bug-181-sound-replica-is-overwritten.md).
That file also records a later run on real processes, in which sound copies caused no dispute and no late vote.
