# Bug 179: two busy keys could have every other account refused

## How it showed
In a test of the ledger, two keys stored many short streams. When those expired, their tombstones filled all the room, and a third key that had
never been used got 429. The fix for [bug 165](bug-165-full-records-lose-tombstones.md) had brought this in.

## Cause
Admission counted only the tombstones that existed. Every stored stream was to leave one more, which nothing could refuse, so an account went far past its share.

## Fix
A stream is charged for its tombstone from its admission.

## Test
`keys_that_store_many_streams_leave_room_for_another_when_those_turn_into_tombstones`

## Cost
A stream now counts for 45 minutes by default, and not 30. So the room is 192 MiB, where it was 128 MiB and up to 85 more, and one key can still keep up 145 streams a second.

## Independent check
Every path by which a stream enters or leaves the ledger was read, and no charge is left behind or returned twice. The random histories now also check,
after every command and across a snapshot, that the charges equal the streams held. Nothing was found.
