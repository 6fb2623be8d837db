# Bug 999: deleting a response that was not stored could give 200

It was found during the fix of [bug 989](bug-989-erased-repeat-blames-its-parent.md).
Once a response with `store: false` had expired or been erased, `DELETE /v1/responses/{id}` gave 200. The manual promises that such an id is treated as unknown, which is 404.

## Cause
The gateway accepted the deletion of any response that had a tombstone, so that a deletion can be repeated. A tombstone did not record `store`.

## Fix
A tombstone records whether its stream was sealed, and keeps that through later erasures. A deletion by id asks with a new message, `SearchStored`, which overlooks such a stream.

Giving such a response an id that leads to no stream would have needed no change to the ledger. But old and new gateways would then give one `Idempotency-Key` two ids.

## Cost
A tombstone takes one more byte in a snapshot, and 16 more in memory. One that was made under ledger version 20 lacks the record, so for its half hour the deletion still gives 200.

## Test
`an_erased_response_can_be_deleted_by_its_id_only_if_it_was_stored` has real anchors, and `it_cannot_be_deleted_by_its_id_even_once_only_its_tombstone_is_left` has scripted ones.
