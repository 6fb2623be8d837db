# Bug 239: a state that could not be checked was taken for sound by later replays

## How it showed
An independent check of [bug 237](bug-237-a-replay-doubles-the-memory.md) damaged an old record in a leader's memory, in simulated time. The leader's stored snapshot could not be read at the moment when it was copied with no witness.
The snapshot was readable again by the next compaction, which should have found the damage. It stored the damage instead, over the last sound state on that disk.

## Cause
A replay that cannot read its snapshot lets the state pass. That state was then kept as the start of the next replay, with its damaged digest, as if it had been checked.

## Fix
Only a state that a replay has confirmed is kept.

## Test
`a_state_that_could_not_be_checked_is_not_where_the_next_replay_begins` fails without the fix.

## Cost
After a replay that could not be made, the next one decodes the stored snapshot, and so holds a second state once. The copy is still made unchecked, which is part of [bug 236](bug-236-damage-that-a-replay-repeats.md).

## Independent check
The test fails with the fix switched off. The case was also run with 30 seeds, and the damage at different moments. Without the fix it reached the leader's disk every time, and with the fix never.
In 30 more, the snapshot was unreadable and the state was sound. No replica was taken for damaged, also when the leader was restarted afterwards.

A replay that cannot be made has already taken the kept state, and puts none back, so the next one begins at the stored snapshot.

That snapshot need not have been checked itself. A compaction whose replay cannot be made still stores its state, and a copy from a leader is taken as it comes. Later replays begin at either, and so repeat any damage in it,
as in bug 236.
