# Bug 236: damage that a replay repeats could overwrite a sound voter that was away

## How it showed
It is what the fix of [bug 181](bug-181-sound-replica-is-overwritten.md) leaves. In simulated time a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the
next comparison, and the other needed a copy. Both then served the damage, and the first copied it when it returned.

## Cause
With no voter to compare with, the leader's only witness is its own disk. That says nothing if the leader applies a sound command wrongly every time, as with a faulty release.

There were three other causes. A command could go bad in memory before it was applied, and the replay then read the same bad bytes. A copy could go bad on its way to a disk, and was then what its replays began at.
And the leader sent its state unchecked if its disk hung, or if the replay needed a stored snapshot that could not be read.

## What was fixed
The sound voter was overwritten even if it returned within seconds, while the leader still had the log that it needed. It had lost its vote, the copy then agreed with the only other voter, which was its source, and so it counted as sound.

Now a copy is not taken for sound on the word of its source alone, for one interval of compaction, while a third member has no vote. A voter that catches up from the log in that time computes the state for itself. If it differs it
keeps its state, and a dispute begins once it has its vote again. The cost is that a third voter which is itself damaged then stops the service too, where it used to be outvoted, which is [bug 238](bug-238-damaged-voter-returns-to-a-copy.md).

Each command now has a checksum, which its proposer makes and which goes with it over every link and onto every disk. It is verified whenever the command is applied, replayed, encoded or decoded.
A replica whose command has gone bad in memory restarts from its disk. Damage just after one check is found by the replay, which checks again before any state is stored or copied. A leader likewise sends the digest of a snapshot,
and the follower compares it with what it is [about to restore](bug-337-snapshot-is-used-before-it-is-verified.md), and with what it has written before that replaces its log.

A copy is never installed until a voter has compared its state with the leader's, or a replay has confirmed it. The replay no longer waits for a disk that hangs, since it needs only the last checked state and the log, which are in memory.
It needs the stored snapshot only if that state has gone bad too. If the snapshot then cannot be read, the copy waits. The replica still stores a new snapshot, so that erased text leaves and a lone anchor loses nothing.
But its disk records that nothing has checked that snapshot, and no replay from it confirms a copy until the voters have agreed.

## The follower as a second witness
Each replica keeps a *history* in memory: the last state on which it agreed with another replica, neither being a copy, and the commands since. A follower that needs a snapshot is sent that history and not the leader's present state.
It applies the commands in a twin of its machine, and installs and stores only the result. So text that was erased meanwhile reaches neither its readers nor its disk, and no compaction is put off. Its state is no copy, and counts towards a majority.
The agreed state shares memory with the live one, so the leader hashes it as it is sent, and drops the history if the digest is not the one that was agreed.

That alone kept the sound state, but the service stayed stopped. The absent voter lost its vote, the leader and the follower differed, and no learner gets a vote during a dispute. So two more changes were needed:

- Where two voters differ, the learners are asked too, and a majority of all members, counting no copy, settles the dispute.
- The leader logs a checkpoint as soon as a follower has installed its history, so that a dispute stops compaction before the log has left the absent voter behind.

That comparison can wait a second for the absent voter. If either anchor compacts its log in that time, the returning voter may need a snapshot after the dispute has restarted both, and then copies whichever leads, damaged or not.
The follower still has the sound state, but nothing is served until the operator chooses. No test shows this. Since [bug 465](bug-465-emptying-a-voter-does-not-end-a-dispute.md), a leader that has restarted in a dispute still sends such a voter its history, if its disk has one.

A leader with no history is copied as before, which is [bug 370](bug-370-leader-with-no-history-is-copied.md). The history has since been made to outlast a restart, as that entry describes.

Compacting no further than the last agreed checkpoint would need less code, and was not built. Nothing is agreed while both followers are away, so it would keep erased text on the disk for longer, as this earlier attempt did.

Putting compaction off was built, as a wait of one more interval while a third member has no vote, and was taken out again. It removes no cause, and only lengthens the absence that the bug needs: the test that is expected to fail still failed.
And it kept erased text for too long. A follower that catches up from the log gets that text, and keeps it until its own next compaction, so the two compactions that are allowed are both in use already.
`erased_text_that_a_returning_follower_gets_from_the_log_leaves_its_disk_in_time` failed for three seeds of twelve. Nor is there room in the 15 minutes that users are promised, since a log that is given up in a recovery is kept for
7.5 minutes more, and it could then be over 9 minutes old.

## Test
`a_sound_voter_that_has_lost_its_vote_keeps_its_state_if_it_can_still_catch_up_from_the_log` fails without the fix, and so do these:

- `a_command_that_goes_bad_in_the_leaders_log_after_it_was_sent_reaches_no_state`
- `a_command_that_has_gone_bad_is_encoded_for_no_link_and_no_disk` and `a_command_that_goes_bad_in_a_buffer_gets_no_checksum_of_its_own`
- `a_leaders_snapshot_that_has_gone_bad_on_its_way_does_not_replace_the_log`
- `a_damaged_leader_whose_disk_hangs_is_not_copied`
- `a_snapshot_that_was_stored_unchecked_vouches_for_no_copy_even_after_a_restart`
- `a_state_that_could_not_be_checked_is_not_where_the_next_replay_begins`, which used to wait for the unchecked copy, and now requires that none is made

`a_sound_leader_whose_disk_hangs_is_still_copied_so_that_the_others_can_go_on` and `an_unchecked_state_is_copied_once_a_recovery_has_made_its_replica_the_only_voter` show that the service goes on.

`a_sound_voter_that_is_away_keeps_its_state_although_a_replay_repeats_the_leaders_damage` was expected to fail, and now passes unchanged. `tests/scenarios/histories.rs` adds other timings, an emptied follower, erased text and the limit on memory.

Ten older tests need a follower that has copied the leader's state, and most of them wait for the leader's damage to reach it, which it no longer does. They now set `max_history_bytes` to zero, and ask what they asked before of the copy that a leader with no history still sends.

## Cost
A command takes 8 bytes more, and is hashed with BLAKE3 about seven times on a leader and four on a follower. A snapshot is hashed once more as it is sent. The link's version and the disk's format change.
If a leader's memory and its stored snapshot have both gone bad, no follower can copy it until another voter has compared its state. If none can return, the operator must [force a recovery](../../docs/runbooks.md#only-two-anchors-vote) with that anchor alone.

A history holds the commands of 2 to 10 s, and what the state has dropped in that time. While nothing is agreed it grows to at most 128 MiB of commands, and the agreed state may come to share nothing with the live one. Erased text stays in that memory until the next agreement.
A follower applies those commands and hashes its state once more before it installs a snapshot. This was not measured. One that runs a faulty release repeats its mistake after it has been emptied, until the leader has agreed with another or has restarted during the dispute. The link's version changes.

## Independent check
The first test failed with the fix switched off. A damaged follower that had lost its vote was brought back in about 40 simulated runs, with the fix and without it. No single fault paused the service, and three together stop it, which is [bug 238](bug-238-damaged-voter-returns-to-a-copy.md).

The argument holds for a faulty release, if the absence outlasts the limit on erased text. It shows only that the sound state cannot be computed afterwards, and not that the other causes cannot be prevented.

A second check was of the checksums and the rule against unchecked copies. The three unit tests failed with their fixes switched off. The changed test is stricter than the old one, which required the damaged copy to be made:
it fails if an unchecked state is copied, and still fails if such a state becomes the baseline. Every replay in the crate's scenarios was traced, and none was left unchecked unless its test had damaged both the memory and the stored snapshot.
On real processes, over 6,000 streams went through 75 faults, among them forced recoveries, emptied disks and replaced anchors, with a retention of 20 or 30 s. No promise broke, no checksum raised a false alarm, and no replay was left unchecked.
Two faults were found and fixed, which are bugs [337](bug-337-snapshot-is-used-before-it-is-verified.md) and [338](bug-338-check-overtakes-a-slow-snapshot.md). The claim that no fix is possible was found to be too strong.

A third check was of the history, and of the learners' part in a dispute. Two tests fail if the learners are not asked. With the real limit on the history, the nine older tests that fail do so where they wait for the damage to spread, or for the service to stop.
The scenarios of eight of them were run again without those waits, in 90 runs, and each ended with no damage, every running anchor serving, and no sound disk emptied. So they still test the copy that a leader with no history sends, as strictly as before.

In 200 seeded runs, one anchor of three had lasting damage amid cuts, kills, changes of leader and an emptied disk. All three ended sound and serving in 171 runs with the history, and in 132 without it.
The damage reached all three in 3 runs with it, and in 9 without. In each of those 3, the only sound voter's disk had been emptied during a dispute. The rest waited for an operator. In 100 runs with four or five anchors, a sound one was always left.
On real processes, five runs of 90 s with a retention of 25 s, with emptied disks, replaced anchors and forced recoveries, broke no promise and raised no false alarm.

Two anchors that make the same mistake outvote a sound one, and now do so even if one of them has no vote.

With `--storage-mib 64` filled, a follower that installed a snapshot peaked at 258, 313 and 364 MiB, and at 237, 325 and 355 MiB before this fix. With the default storage filled, it peaked at 1,362 MiB, which is [bug 436](bug-436-full-ledger-passes-the-memory-limit.md).
Such a follower keeps its last checked state until it has computed the new one. Freeing that first was tried, and gave 276, 356 and 351 MiB, so it was taken out again.
