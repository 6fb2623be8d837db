# Bug 370: a damaged leader that has no history is still copied

This is fixed, since [a snapshot now counts only if two replicas computed it](../confirmed-snapshots.md). Its test passes, with a fault that outlasts a restart in place of a damaged snapshot, which can no longer be made. The rest of this file is from before that.

## How it showed
It is what the fix of [bug 236](bug-236-damage-that-a-replay-repeats.md) leaves. In simulated time, with `--trust-disk`, a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the next comparison.
The leader stored a snapshot and restarted, and the other voter then needed a snapshot. Both served the damage, and the first copied it when it returned.

## Cause
A follower can compute its own state only from the leader's history, which is the last agreed state and the commands since. That was kept in memory alone.
A leader with no history sends its present state, which only its own replay has checked.

## What was fixed
The history now outlasts a restart (`storage/history_file.rs`). The log already holds the commands since the stored snapshot, so only the start of the history was missing.

- Once two replicas have agreed on a state that follows from the stored snapshot, an empty file named `agreed-*` says so. After a restart the history begins at that snapshot. No text stays on the disk for longer.
- A new snapshot is ahead of the last agreed state. So before it replaces the log, that state and the commands between the two are written to a file named `history-*`. The file is deleted at the next agreement, which normally comes within 2 to 10 s.

That file holds only text which was erased after its first state was reached. If nothing is agreed, it is deleted one and a half intervals of compaction after that moment, which is at most 7.5 minutes.
After a restart its age is not known, so it stays no longer than the log may before the first compaction, and is never written again. No compaction is put off.

Both files are named after the snapshot's index and digest, so they say nothing of an older disk's snapshot or of another branch's. They take no part in rejoining, and only their owner can read them.
A history that cannot be written, or has gone bad on the disk, is done without. So is one that would [nearly fill the disk](bug-464-history-fills-the-disk.md).
A replica that is in dispute with the leader is sent no history from before the leader's restart, so that the operator can [end the dispute by emptying it](bug-465-emptying-a-voter-does-not-end-a-dispute.md). Any other is, and becomes a witness.

Two histories need no file. A replica that starts with no snapshot has every command in its log, so its history begins with the empty machine. And a follower that has computed its state keeps the history that it was sent, in memory, until it next agrees with another.

Keeping the previous snapshot and its log would have needed no further writing, and was not built. They hold text that was erased up to a whole interval earlier, or two on a follower that caught up from the log, so no time would be left in which to keep them.

## What is left
A leader still has no history in these cases, and no fix is left to try for any of them:

- **It restarts after nothing has been agreed for one and a half intervals of compaction.** The history must be gone from the disk when its erased text is due, and the restart can always come later than that.
- **It restarts, compacts its log and restarts again, and nothing is agreed in between.** Writing the history again at that compaction was tried. An anchor that kept restarting then kept erased text for as long as it did so:
  `erased_text_leaves_the_history_of_a_recovered_voter_that_keeps_restarting` failed for every seed. Counting the history's age on the disk would not do, since an anchor cannot be sure how long it was stopped, and the text may be overdue when it starts.
- **It has installed a snapshot and restarted, and has agreed with no one since.** The history that it was sent holds erased text of an age that it does not know, which must not reach its disk. If it copied a state, there was no history to keep.
- **The commands have outgrown 128 MiB, or the history has gone bad or found no room.** Any limit can be outgrown, and any second copy can go bad too. The leader could only refuse to be copied, which is the first of the three ways out below.

## Why it stays
A replica that computes the same wrong state every time holds exactly what a sound one holds, as far as any check of its own can tell. Only another replica that has applied the same commands can contradict it.
The sound state is the absent voter's old state with all later commands applied. So once the others have compacted those commands away, no anchor can compute it, whatever the returning voter does. Three ways out each break a promise:

- The others could commit nothing until the voter returns. But they hold exactly what they would hold with a sound leader, so they would also stop whenever one anchor is down and another has been briefly behind.
- They could keep the log. It holds erased text, which must leave within two compactions, and a voter can stay away for longer than any such limit.
- The returning voter could refuse the snapshot, or set its old state aside. It cannot tell this snapshot from a sound one, so it would have to do so after every absence. Its old state lacks what was confirmed since, and holds erased text.

## Test
`a_sound_voter_that_is_away_keeps_its_state_although_the_damaged_leader_has_restarted` was expected to fail, and now passes unchanged. `tests/scenarios/stored_histories.rs` has a restart with each of the two files, a file that has gone bad, and erased text while nothing is agreed.
`a_damaged_leader_that_has_restarted_before_its_first_snapshot_is_not_copied` and `a_history_that_was_received_is_passed_on_with_the_later_commands` each fail without their part of the fix.

`a_sound_voter_keeps_its_state_although_the_damaged_leader_restarts_after_a_long_time_alone` shows the first case that is left, and is expected to fail.

The first version failed `a_log_that_grows_fast_is_compacted_without_waiting_for_its_time`, because the history kept the end of the log for up to 2 s more. A leader now logs a checkpoint as soon as it has compacted a large log, and that test passes unchanged.
The simulated disk no longer chooses an empty file to corrupt, since that would change nothing.

## Cost
Nearly every compaction writes the state twice, and a disk with room for it holds three states for that moment, where it held two. Erased text can stay on a disk for some seconds longer than before, or for up to 7.5 minutes in all while nothing is agreed.
A leader that has restarted and has agreed with no one sends all the commands since its snapshot, so the follower applies up to 5 minutes of them. One that restarts with a `history-*` file holds that state's bytes in memory until the next agreement, and so does a follower that has been sent a history. None of this was measured.
A history can now be sent with no first state, so the link's version changes.

## Independent check
With the fix switched off, two of its tests failed, but `so_is_one_that_goes_wrong_just_after_a_restart` passed, because it damaged the machine of the run that had just ended. It now waits for the new run, and fails without the fix.
A compaction was cut short at each of its writes, and the leader always restarted with a history from which a follower computed the sound state. The change to the simulated disk is sound: it only keeps a choice from being spent on an empty file.

By reading, every path that deletes, sets aside or replaces a snapshot deletes its history no later, and no history can be taken for another snapshot's. No case was found in which a running anchor keeps erased text for too long.
Three faults were found and fixed, which are bugs [463](bug-463-restoring-a-snapshot-stalls-the-replica.md), [464](bug-464-history-fills-the-disk.md) and [465](bug-465-emptying-a-voter-does-not-end-a-dispute.md).
The check also added the two histories that need no file. They and those three fixes have not been checked independently.
