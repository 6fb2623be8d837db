# Bug 236: damage that a replay repeats can still overwrite a sound voter that is away (open)

## How it showed
It is what the fix of [bug 181](bug-181-sound-replica-is-overwritten.md) leaves. In simulated time a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the
next comparison, and the other needed a copy. Both then served the damage, and the first copied it when it returned.

## Cause
With no voter to compare with, the leader's only witness is its own disk. That says nothing if the leader runs a faulty release that applies a command wrongly every time, or if a command goes bad in its memory
after it has been sent to the others and before it is applied. The leader also sends its state unchecked if its disk hangs, or if the replay needs a stored snapshot that cannot be read.

## What was fixed
The sound voter was overwritten even if it returned within seconds, while the leader still had the log that it needed. It had lost its vote, the copy then agreed with the only other voter, which was its source, and so it counted as sound.

Now a copy is not taken for sound on the word of its source alone, for one interval of compaction, while a third member has no vote. A voter that catches up from the log in that time computes the state for itself. If it differs it
keeps its state, and a dispute begins once it has its vote again. The cost is that a third voter which is itself damaged then stops the service too, where it used to be outvoted, which is [bug 238](bug-238-damaged-voter-returns-to-a-copy.md).

## Why the rest has no fix
The sound state is the absent voter's old state with all later commands applied. So once the others have compacted those commands away, no anchor can compute it, whatever the returning voter does. That leaves four ways out, and each breaks a promise:

- The others could commit nothing until the voter returns. But they hold exactly what they would hold with a sound leader, so they would also stop whenever one anchor is down and another has been briefly behind.
- They could keep the log. It holds erased text, which must leave within two compactions, and a voter can stay away for longer than any such limit.
- The copy could compute its state from the log, and so be a second witness. It needs a copy only because that log is gone. Keeping it longer would spare a follower that was briefly behind, but never one that has lost its disk.
- The returning voter could refuse the snapshot, or set its old state aside. It cannot tell this snapshot from a sound one, so it would have to do so after every absence. Its old state lacks what was confirmed since, and holds erased text.

Putting compaction off up to the limit on erased text would cover a somewhat longer absence, and was not built.

## Test
`a_sound_voter_that_has_lost_its_vote_keeps_its_state_if_it_can_still_catch_up_from_the_log` fails without the fix.
`a_sound_voter_that_is_away_keeps_its_state_although_a_replay_repeats_the_leaders_damage` is expected to fail.

## Independent check
The first test failed with the fix switched off. A damaged follower that had lost its vote was brought back in about 40 simulated runs, with the fix and without it. No single fault paused the service, and three together stop it, which is [bug 238](bug-238-damaged-voter-returns-to-a-copy.md).

The argument holds for a faulty release, if the absence outlasts the limit on erased text. It shows only that the sound state cannot be computed afterwards, and not that the other causes cannot be prevented.
A replay takes its commands from the log in memory, so a checksum on each entry would reveal one that has gone bad there. That was not built, and it would leave the moment between the check and the use, as in [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md).
