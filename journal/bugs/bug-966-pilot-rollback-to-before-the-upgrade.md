# Bug 966: a restarted gateway misses a pilot's rollback to before the upgrade

## How it showed
An independent check of rollbacks found it. A pilot went back to an image from before its upgrade, and its gateway restarted with `gateway-history.json` intact. `/health` got 200, a confirmed reply 404, and an erased one 200.

## Cause
`Seen::recall` used a recorded history only if the ledger had the same id or the same first write. A pilot's ledger has a new id after every start, and writes are counted only from the upgrade on, so such an image has neither.

## Fix
A restarted gateway now holds every ledger of its cluster to the recorded history, as a running one does. A restore and a fresh start draw a new cluster id, so they need no further command.

The first attempt excused a ledger that had just begun on an empty disk. An independent check of the operator's tools showed that such an exception lets a gateway's restart accept the loss of a pilot's replies, so it was taken out.

It costs one `anchors choose` after a pilot has lost its disk, whether or not its gateway has restarted.

## Test
`a_gateway_that_has_restarted_notices_a_pilots_rollback_to_before_the_upgrade`, and `a_pilot_that_loses_its_data_folder_keeps_its_keys_and_its_page`, which now expects the refusal and gives that command.
