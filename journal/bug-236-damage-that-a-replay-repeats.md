# Bug 236: damage that a replay repeats can still overwrite a sound voter that is away (open)

## How it showed
It is what the fix of [bug 181](bug-181-sound-replica-is-overwritten.md) leaves. In simulated time a leader was damaged in such a way that a replay of its disk gave the same wrong state. One voter went away before the
next comparison, and the other needed a copy. Both then served the damage, and the first copied it when it returned.

## Cause
With no voter to compare with, the leader's only witness is its own disk. That says nothing if the leader runs a faulty release that applies a command wrongly every time, or if a command goes bad in its memory
after it has been sent to the others and before it is applied. The leader also sends its state unchecked if its stored snapshot cannot be read, or if its disk hangs.

## What was tried
The replay was built, and covers a fault in the state's memory. For the rest, the two anchors that are present hold nothing that tells this case from two ordinary faults. Three more cures were considered, and not built:

- Holding the copy back until the third voter returns would make an outage of those two faults.
- Keeping the log for an absent voter would keep erased text for as long as it is away.
- The sound voter could set its old state aside before it installs a snapshot. That state lacks all that was committed since, it holds erased text, and nothing would tell an operator that it is needed.

## Test
`a_sound_voter_that_is_away_keeps_its_state_although_a_replay_repeats_the_leaders_damage` is expected to fail.
