# Bug 966: a restarted gateway misses a pilot's rollback to before the upgrade

## How it showed
An independent check of rollbacks found it. A pilot went back to an image from before its upgrade, and its gateway restarted with `gateway-history.json` intact. `/health` got 200, a confirmed reply 404, and an erased one 200.

## Cause
`Seen::recall` uses a recorded history only if the ledger has the same id or the same first write. A pilot's ledger has a new id after every start, and writes are counted only from the upgrade on, so such an image has neither.

## Fix
No fix has been tried yet.

## Test
`a_gateway_that_has_restarted_notices_a_pilots_rollback_to_before_the_upgrade` shows it, and is expected to fail.
