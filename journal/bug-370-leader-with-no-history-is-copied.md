# Bug 370: a damaged leader that has restarted is still copied (open)

## How it showed
It is what the fix of [bug 236](bug-236-damage-that-a-replay-repeats.md) leaves. In simulated time, with `--trust-disk`, a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the next comparison.
The leader stored a snapshot and restarted, and the other voter then needed a snapshot. Both served the damage, and the first copied it when it returned.

## Cause
A follower can compute its own state only from the leader's history, which is the last agreed state and the commands since. That is kept in memory alone. A leader has none if it has agreed with no other replica since it started or installed a snapshot,
if the commands have outgrown 128 MiB, or if the history has gone bad in its memory. It then sends its present state, which only its own replay has checked.

## Why it stays
A replica that computes the same wrong state every time holds exactly what a sound one holds, as far as any check of its own can tell. Only another replica that has applied the same commands can contradict it.
The sound state is the absent voter's old state with all later commands applied. So once the others have compacted those commands away, no anchor can compute it, whatever the returning voter does. Three ways out each break a promise:

- The others could commit nothing until the voter returns. But they hold exactly what they would hold with a sound leader, so they would also stop whenever one anchor is down and another has been briefly behind.
- They could keep the log. It holds erased text, which must leave within two compactions, and a voter can stay away for longer than any such limit.
- The returning voter could refuse the snapshot, or set its old state aside. It cannot tell this snapshot from a sound one, so it would have to do so after every absence. Its old state lacks what was confirmed since, and holds erased text.

The history could be kept on the disk, which has not been tried. It holds erased text, and nothing is agreed while both followers are away, so it would have to be deleted within the limit on that text. That would narrow the bug again, and not remove it.

## Test
`a_sound_voter_that_is_away_keeps_its_state_although_the_damaged_leader_has_restarted` is expected to fail.
