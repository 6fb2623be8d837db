# Bug 181: a sound voter that fell behind a corrupt leader was overwritten

## How it showed
An independent check of [bug 180](bug-180-a-copy-outvotes-the-sound-replica.md) corrupted the leader in simulated time, had a follower copy it, and stopped the only sound
voter for 3 s. The other two served the damage, and the sound voter copied it when it returned. That happened even if the dispute had been known for seconds.

## Cause
A dispute ended as soon as the voters that answered were in agreement. The absent voter then lost its vote, and the log that it needed was compacted.

## Fix
A replica remembers which voters differ from it. While one of them is away the dispute goes on, that voter keeps its vote, and no snapshot is taken.

A leader also compares its state before a follower installs a copy of it. Once the copy has been sent, it logs a checkpoint and asks the other voters for their digests.
So the dispute is known before the copy counts, and the third voter may go away at any time after that. Digests no longer wait for an earlier comparison, which an absent voter holds up for a second.

Each disk records the dispute, and a leader names the voters that differ when it has a copy installed. So neither restarts with `--trust-disk` nor the election of the copy end the dispute.

If the third voter is already away, or does not answer in time, the leader compares its state with its own disk. It replays the stored snapshot and the log into a second machine, and digests both.
Every replica does the same before a new snapshot replaces its log, or the damage could reach the disk first. A replica that differs from its disk restarts from it, and its copy is never installed.
A stored snapshot that cannot be read counts for nothing, so that a bad disk stops no replica whose memory is sound. Damage that the replay repeats, and what is done if no replay is possible, are in [bug 236](bug-236-damage-that-a-replay-repeats.md).

## Test
- `a_sound_voter_that_is_stopped_during_a_dispute_is_not_overwritten_when_it_returns`
- `if_the_corrupt_voter_dies_during_a_dispute_a_recovery_has_the_sound_one_and_its_copy_serve`
- `a_sound_voter_that_falls_behind_a_corrupt_leader_before_the_next_checkpoint_keeps_its_state`
- `a_sound_voter_that_goes_away_just_after_a_corrupt_leader_is_copied_keeps_its_state`
- `with_trusted_disks_a_stopped_sound_voter_keeps_its_state_although_the_others_restart`
- `a_copy_that_is_elected_goes_on_with_a_dispute_that_only_its_corrupt_leader_has_seen`
- `a_sound_voter_that_is_already_away_when_a_corrupt_leader_is_copied_keeps_its_state`
- `a_leader_that_goes_bad_while_both_followers_are_away_damages_no_disk`
- `a_leader_whose_stored_snapshot_has_gone_bad_is_still_copied_and_stores_a_good_one`

The tests of disputes need damage that reaches a disk, which a fault in memory no longer does. They now use damage that the replay repeats, so they ask what they asked before.
The names in a request to install, the replay before a snapshot and the replay before a copy were each switched off in turn, and each time at least one of these tests failed.
With the whole fix, the scenario with random faults passed 150 more seeds, those that change members or force recoveries passed 50 more each, and the two tests with no witness passed 26 more.

## Cost
Stopping the corrupt voter no longer ends a dispute in which the third is a copy. It has to be started on an empty disk, or a recovery has to be forced.
Text that was erased just before a dispute [stays on the disks](bug-166-stopped-anchor-keeps-text.md) until that is over.
A follower that needs a snapshot waits for one more commit and one digest, or for about a second if the third voter answers heartbeats but gives no digest.
After such a wait, copies are compared only with the disk for twice as long. A first version without that pause, which also waited for voters that needed a copy themselves, starved two followers of five in the scenarios with random faults.

Every snapshot now costs a replay on another thread. At first that took memory for a second state and for the stored snapshot's bytes, which was [bug 237](bug-237-a-replay-doubles-the-memory.md).
A copy that no voter can vouch for waits for a replay too. A damaged leader restarts, so without `--trust-disk` nothing is served until the absent voter is back.
The log's header and the request to install a snapshot each have one more field.

## Large states on real processes
Three anchors held snapshots of 80 MB under 8 clients, on a machine with four times as much work as cores. A follower was paused past a snapshot, once in each of three ways. The build with the replay was a development build,
and the one before it a release build, so the times overstate the cost.

| the third voter | the follower served again, before the replay | with the replay |
|---|---|---|
| runs, so the others serve meanwhile | 1.5 s | 8.9 s |
| is paused | 1.6 s | 3.2 s |
| is paused, and a token is altered in the leader's memory | 2.0 s, with no difference reported | only when the third voter was back |

In the last case the leader reported that it differed from its disk, and restarted. All three served 4.2 s after the third voter's return, with the right reply. No other difference was reported in over 1,700 replies.
A second run, with more of bug 164's checksums and on a still busier machine, ended the same way. There the first case took 1.3 and 5.8 s, against 1.2 and 3.5 s before the replay.

## Independent check
Three real anchors, idle and under load, had each disk emptied in turn, lost power together, were paused past a snapshot, restarted as two voters, and were recovered from a fresh copy.
With no corrupt memory, none reported a difference, and all served again within 1.2 s of each step. The check then added the comparison before a copy,
and found the case with `--trust-disk`. Memory was corrupted only in simulated time, and the runs on real processes came before that change.

A second check ran a release build with that comparison, under 16 clients on a busy machine, with states of up to 1 MB and snapshots as often as every second. It emptied followers and leaders, paused a follower
for 4 s, and made the third voter stutter or hang during the catch-up. No anchor reported a difference, and no reply that was compared was wrong. An emptied anchor served within 1.3 s, or within 4.5 s while the third voter stuttered.
In two runs a paused anchor never returned. Both processes ended in the same instant, as the shell that had started the runs exited, and a run that kept its shell had no such case.
With five voters, two that were emptied or paused together served again within about a second, even while a third hung. Larger states were not tried, memory was not corrupted, and the fix was not switched off.
The record on the disk and the replay came after both checks.

A third check ran them on real processes with full storage, under 400 clients. No anchor reported a difference in two runs of six minutes, but memory doubled, which is [bug 237](bug-237-a-replay-doubles-the-memory.md). Nor did one with a retention of 10 s, and so a compaction every few seconds. The machine was too busy for pauses to be judged.
It found by reading no way for a recorded dispute to outlast agreement, and fixed part of [bug 236](bug-236-damage-that-a-replay-repeats.md). The changed tests ask what they asked before. Their damage outlasts a restart only once a snapshot
holds it, as it always did. A restart for differing from the disk does not count as a loss in them, which is right, since it keeps the disk and the state is checked separately.

The scenarios' check that replicas agree now panics after each step of the simulation, and no longer inside a replica's task. By reading, it is as strict: every replica runs within that one step, and a conflict is never forgotten.

A fourth check switched off the memory of a voter that differs and is away, the replay before a snapshot, and the replay before a copy, each in turn. At least one of the tests above failed each time.
