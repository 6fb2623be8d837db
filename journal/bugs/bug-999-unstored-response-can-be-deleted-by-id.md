# Bug 999: deleting a response that was not stored can give 200

It was found during the fix of [bug 989](bug-989-erased-repeat-blames-its-parent.md), and is open.
Once a response with `store: false` has expired or been erased, `DELETE /v1/responses/{id}` gives 200. The manual promises that such an id is treated as unknown, which is 404.

## Cause
The gateway accepts the deletion of any response that has a tombstone, so that a deletion can be repeated. A tombstone does not record `store`.

## Fix
None has been tried.

## Test
`it_cannot_be_deleted_by_its_id_even_once_only_its_tombstone_is_left` is expected to fail. Its anchors are scripted, so a fix must give their tombstones the same record.
