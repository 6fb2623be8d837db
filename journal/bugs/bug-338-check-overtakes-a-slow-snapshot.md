# Bug 338: a sound leader with a slow, damaged disk could refuse to be copied

## How it showed
An independent check of [bug 236](bug-236-damage-that-a-replay-repeats.md) damaged a replica's stored snapshot, had its next one take 15 s to store, and checked its state for a copy meanwhile. Its memory was sound, but no later check confirmed it.
With the third voter away, a follower that then needed a copy would have waited until that voter returned. It was shown on one replica, and not in a cluster.

## Cause
A check waits 10 s for a snapshot that is being stored, and then goes ahead. It moved the baseline, which is the last checked state, past that snapshot. The snapshot's own replay then had to begin at the damaged file, so it was stored as unchecked.

## Fix
A check that has not had its turn works on a copy of the baseline, which shares its memory.

## Test
`a_sound_state_is_still_confirmed_after_a_check_has_overtaken_a_slow_snapshot` fails without the fix.

## Cost
While a disk hangs, each check replays the same commands again.

## Independent check
A check that had its turn could pass a snapshot too, which was [bug 373](bug-373-check-comes-before-a-snapshot.md). Every check now works on a copy.
