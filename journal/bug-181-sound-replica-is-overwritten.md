# Bug 181: a sound voter that falls behind a corrupt leader is overwritten (open)

## How it showed
An independent check of [bug 180](bug-180-a-copy-outvotes-the-sound-replica.md) corrupted the leader in simulated time, had a follower copy it, and stopped the only sound
voter for 3 s. The other two served the damage, and the sound voter copied it when it returned. That happened even if the dispute had been known for seconds.

## Cause
A dispute ended as soon as the voters that answered were in agreement. The absent voter then lost its vote, and the log that it needed was compacted.

## What is fixed
A replica remembers which voters differ from it. While one of them is away the dispute goes on, that voter keeps its vote, and no snapshot is taken.

A leader also compares its state before a follower installs a copy of it. Once the copy has been sent, it logs a checkpoint and asks the other voters for their digests.
So the dispute is known before the copy counts, and the third voter may go away at any time after that. Digests no longer wait for an earlier comparison, which an absent voter holds up for a second.

## What is still open
If the third voter is already away when the copy is made, the leader has no one to compare with. It cannot commit without the follower, so holding the copy back would make an outage
of two ordinary faults, and keeping the log for every absent voter would keep erased text. It sends the copy, and the third voter later copies the damage too. The same goes for a third voter that
does not answer in time, or has already moved on to a later checkpoint.

A dispute is remembered only in memory. With `--trust-disk`, a voter whose disk is damaged and its copy can both restart while the sound voter is stopped, and then they agree and serve.
Recording the dispute on the disk would close that case, and has not been tried.

## Test
- `a_sound_voter_that_is_stopped_during_a_dispute_is_not_overwritten_when_it_returns`
- `if_the_corrupt_voter_dies_during_a_dispute_a_recovery_has_the_sound_one_and_its_copy_serve`
- `a_sound_voter_that_falls_behind_a_corrupt_leader_before_the_next_checkpoint_keeps_its_state`
- `a_sound_voter_that_goes_away_just_after_a_corrupt_leader_is_copied_keeps_its_state`
- `a_sound_voter_that_is_already_away_when_a_corrupt_leader_is_copied_keeps_its_state` and
  `with_trusted_disks_a_stopped_sound_voter_keeps_its_state_although_the_others_restart` show the rest, and are expected to fail.

## Cost
Stopping the corrupt voter no longer ends a dispute in which the third is a copy. It has to be started on an empty disk, or a recovery has to be forced.
Text that was erased just before a dispute [stays on the disks](bug-166-stopped-anchor-keeps-text.md) until that is over.
A follower that needs a snapshot waits for one more commit and one digest, or for about a second if the third voter answers heartbeats but gives no digest.
After such a wait, copies go unchecked for twice as long. A first version without that pause, which also waited for voters that needed a copy themselves, starved two followers of five in the scenarios with random faults.

## Independent check
Three real anchors, idle and under load, had each disk emptied in turn, lost power together, were paused past a snapshot, restarted as two voters, and were recovered from a fresh copy.
With no corrupt memory, none reported a difference, and all served again within 1.2 s of each step. The check then added the comparison before a copy,
and found the case with `--trust-disk`. Memory was corrupted only in simulated time, and the runs on real processes came before that change.

A second check ran a release build with that comparison, under 16 clients on a busy machine, with states of up to 1 MB and snapshots as often as every second. It emptied followers and leaders, paused a follower
for 4 s, and made the third voter stutter or hang during the catch-up. No anchor reported a difference, and no reply that was compared was wrong. An emptied anchor served within 1.3 s, or within 4.5 s while the third voter stuttered.
In two runs a paused anchor never returned. Both processes ended in the same instant, as the shell that had started the runs exited, and a run that kept its shell had no such case.
With five voters, two that were emptied or paused together served again within about a second, even while a third hung. Larger states were not tried, memory was not corrupted, and the fix was not switched off.

The scenarios' check that replicas agree now panics after each step of the simulation, and no longer inside a replica's task. By reading, it is as strict: every replica runs within that one step, and a conflict is never forgotten.
