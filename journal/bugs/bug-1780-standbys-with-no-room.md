# Bug 1780: long chats are mirrored to a standby that has no room

This bug is open. It was found by an independent check of the service's limits.

## How it shows
160 chats of about 4,200 tokens nearly filled the KV caches. One anchor was killed and restarted, and another was killed 15 s later. Replies paused for over 6 s, where 3 s is the limit.

## Cause
While one anchor is away, the other two are each other's standbys, and both are full. `ledger/src/placement/standbys.rs` takes no account of room. It gives the returned anchor its share only while under 8,000 of an owner's tokens are unmirrored, and two long prompts exceed that. So the streams count as mirrored, but move to an anchor that has no copy.

## The cure to try
Treat a standby that has no room for a stream as one that has stopped working, and replace it whatever is unmirrored.

## Test
`soon_after_an_anchors_return_long_chats_are_mirrored_to_standbys_that_have_room_for_them` is expected to fail. It runs the ledger's placement alone.
