# Bug 13: a late decision to make room dropped a reply that had only just ended

## How it showed
An independent check had a client erase an old stream just after the leader had decided to drop that stream for room.
The decision then dropped the account's next stream, which had ended within `--grace`.

## Cause
The decision named only an account and a number of bytes. The leader checked the streams' ages when it planned, and
nothing checked them when the decision was applied.

## Fix
The decision also names the latest time at which a dropped stream may have ended.

## Test
`making_room_spares_fresh_replies_when_the_intended_one_was_erased_meanwhile`, in the ledger.

## Cost
`Expired::OldestOf` has one more field in the ledger's log.

## Independent check
The decision was read against erasures, revivals and running choices in the same round. It drops no reply within its grace.
