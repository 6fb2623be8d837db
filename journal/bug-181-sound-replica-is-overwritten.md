# Bug 181: a sound voter that falls behind a corrupt leader is overwritten (open)

## How it showed
An independent check of [bug 180](bug-180-a-copy-outvotes-the-sound-replica.md) corrupted the leader in simulated time, had a follower copy it, and stopped the only sound
voter for 3 s. The other two served the damage, and the sound voter copied it when it returned. That happened even if the dispute had been known for seconds.

## Cause
A dispute ended as soon as the voters that answered were in agreement. The absent voter then lost its vote, and the log that it needed was compacted.

## What is fixed
A replica remembers which voters differ from it. While one of them is away the dispute goes on, that voter keeps its vote, and no snapshot is taken.

## What is still open
If the leader goes bad, a follower copies it and the third voter goes away, all between two checkpoints, then no one has seen a difference. The third
later copies the damage too. Keeping the log for an absent voter would keep erased text, and refusing to serve with a fresh copy would make an outage
of two ordinary faults. A leader could send only a state that another voter has confirmed at a checkpoint. That would narrow the case further, and has not been tried.

## Test
- `a_sound_voter_that_is_stopped_during_a_dispute_is_not_overwritten_when_it_returns`
- `if_the_corrupt_voter_dies_during_a_dispute_a_recovery_has_the_sound_one_and_its_copy_serve`
- `a_sound_voter_that_falls_behind_a_corrupt_leader_before_the_next_checkpoint_keeps_its_state` shows the rest, and is expected to fail.

## Cost
Stopping the corrupt voter no longer ends a dispute in which the third is a copy. It has to be started on an empty disk, or a recovery has to be forced.
Text that was erased just before a dispute [stays on the disks](bug-166-stopped-anchor-keeps-text.md) until that is over.

## Independent check
None yet.
