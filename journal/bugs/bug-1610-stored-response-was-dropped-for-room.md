# Bug 1610: a stored response was erased to make room

## How it showed
A review of the manual's caveats found it. An independent check of the API gave a cluster 16 MiB of storage and kept storing long responses. The first one got 404 after 31 s, although its client had been told that it was stored.

## Cause
A key that passed its share of the storage lost its oldest finished streams, of whatever kind.

## Fix
From ledger version 23 a stored response is left out of the index from which streams are dropped for room. The key's other finished replies give way first, by the same decision as before, so the fix of [bug 13](bug-13-late-decision-drops-a-fresh-reply.md) stands.
Once stored responses fill seven eighths of the key's share, new ones get 429. The last eighth keeps the key's other requests working.

Skipping stored responses while looking for something to drop was rejected. Each refusal would then have read up to 150,000 records under the ledger's lock.
The ledger knows a response by how its label begins, so the rule needs no new message and covers streams that were running at the upgrade.

## Cost
A key that stores more than about 150 MiB within the retention now gets 429, where it used to lose responses. Responses that ended before the upgrade can still be dropped.

## Tests
- `stored_responses_are_never_dropped_for_room_and_leave_some_for_their_keys_other_streams`
- `the_ledger_can_tell_a_stored_response_from_every_other_stream`
