# Bug 346: with a very long grace, every round of the ledger got slower and slower

The fix of [bug 231](bug-231-grace-ends-late-on-very-slow-disks.md) caused it, and an independent check of that fix found it.

## How it showed
`--grace` has no upper limit. With a grace of a day, planning and applying a round took 9 µs at first and 830 µs after an hour, and its time would have grown so for the whole day.

## Cause
The state keeps four notes of the time for each second of the grace. They had one checksum, so every anchor read all of them twice in each round, while it held the state's lock.

## Fix
Each note has a checksum of its own (`dated_notes.rs`), and a round verifies only the few that it reads. No format changes.

## Test
`rounds_do_not_get_slower_as_the_notes_of_a_long_grace_pile_up`, in the ledger, fails without the fix.

## Independent check
It found no fault in the fix, and the test fails without it. A damaged note is now noticed only when it is read or encoded, so the check damaged each of five notes in three ways, and asked for readings of seven ages.
None gave another reading or got into a snapshot (`a_note_that_has_gone_bad_gives_no_other_reading_and_gets_into_no_snapshot`). Snapshots and digests still read every note, which is 345,600 of them after a day with a grace of a day; that was not timed.
Beside the fix, it found bugs [379](bug-379-endless-grace-stops-every-anchor.md) and [380](bug-380-damaged-count-erases-replies.md).
