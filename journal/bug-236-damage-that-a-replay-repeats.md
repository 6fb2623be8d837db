# Bug 236: damage that a replay repeats can still overwrite a sound voter that is away (open)

## How it showed
It is what the fix of [bug 181](bug-181-sound-replica-is-overwritten.md) leaves. In simulated time a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the
next comparison, and the other needed a copy. Both then served the damage, and the first copied it when it returned.

## Cause
With no voter to compare with, the leader's only witness is its own disk. That says nothing if the leader applies a sound command wrongly every time, as with a faulty release. This cause remains.

There were three others, which are fixed. A command could go bad in memory before it was applied, and the replay then read the same bad bytes. A copy could go bad on its way to a disk, and was then what its replays began at.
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

## What is left
A replica that computes the same wrong state every time holds exactly what a sound one holds, as far as any check of its own can tell. Only another replica that has applied the same commands can contradict it.
The sound state is the absent voter's old state with all later commands applied. So once the others have compacted those commands away, no anchor can compute it, whatever the returning voter does. Three ways out each break a promise:

- The others could commit nothing until the voter returns. But they hold exactly what they would hold with a sound leader, so they would also stop whenever one anchor is down and another has been briefly behind.
- They could keep the log. It holds erased text, which must leave within two compactions, and a voter can stay away for longer than any such limit.
- The returning voter could refuse the snapshot, or set its old state aside. It cannot tell this snapshot from a sound one, so it would have to do so after every absence. Its old state lacks what was confirmed since, and holds erased text.

One way has not been tried. The follower that needs a copy could be the second witness, even if it has lost its disk. The leader would keep the last state on which a voter agreed with it, and the commands since, and the follower would apply those itself.
They span only the 2 to 10 s between two comparisons, since nothing commits once both followers are away. That would cover the test that is expected to fail. It changes how every copy is made, and it would not survive the leader's restart unless the disk kept that state too.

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

`a_sound_voter_that_is_away_keeps_its_state_although_a_replay_repeats_the_leaders_damage` is expected to fail.

## Cost
A command takes 8 bytes more, and is hashed with BLAKE3 about seven times on a leader and four on a follower. A snapshot is hashed once more as it is sent. The link's version and the disk's format change.
If a leader's memory and its stored snapshot have both gone bad, no follower can copy it until another voter has compared its state. If none can return, the operator must [force a recovery](../docs/runbooks.md#only-two-anchors-vote) with that anchor alone.

## Independent check
The first test failed with the fix switched off. A damaged follower that had lost its vote was brought back in about 40 simulated runs, with the fix and without it. No single fault paused the service, and three together stop it, which is [bug 238](bug-238-damaged-voter-returns-to-a-copy.md).

The argument holds for a faulty release, if the absence outlasts the limit on erased text. It shows only that the sound state cannot be computed afterwards, and not that the other causes cannot be prevented.

A second check was of the checksums and the rule against unchecked copies. The three unit tests failed with their fixes switched off. The changed test is stricter than the old one, which required the damaged copy to be made:
it fails if an unchecked state is copied, and still fails if such a state becomes the baseline. Every replay in the crate's scenarios was traced, and none was left unchecked unless its test had damaged both the memory and the stored snapshot.
On real processes, over 6,000 streams went through 75 faults, among them forced recoveries, emptied disks and replaced anchors, with a retention of 20 or 30 s. No promise broke, no checksum raised a false alarm, and no replay was left unchecked.
Two faults were found and fixed, which are bugs [337](bug-337-snapshot-is-used-before-it-is-verified.md) and [338](bug-338-check-overtakes-a-slow-snapshot.md). The claim that no fix is possible was found to be too strong.
