# Bug 966: a restarted gateway misses a pilot's rollback to before the upgrade

## How it showed
An independent check of rollbacks found it. A pilot went back to an image from before its upgrade, and its gateway restarted with `gateway-history.json` intact. `/health` got 200, a confirmed reply 404, and an erased one 200.

## Cause
`Seen::recall` used a recorded history only if the ledger had the same id or the same first write. A pilot's ledger has a new id after every start, and writes are counted only from the upgrade on, so such an image has neither.

## Fix
The gateway now holds every ledger of its cluster to the recorded history, unless that ledger shows that it is new. That exception keeps the runbook's step of starting a pilot on an empty disk. A new ledger counts writes, lacks the first one that was seen, and still has its list of members in the log's first entry.

If a pilot on an empty disk starts twice, or grows, before its restarted gateway first hears it, it looks like an old image. The gateway then asks for `anchors choose`.

## Test
`a_gateway_that_has_restarted_notices_a_pilots_rollback_to_before_the_upgrade`, `a_gateway_that_has_restarted_excuses_only_a_pilot_that_began_on_an_empty_disk` and `a_pilot_that_is_started_on_an_empty_disk_serves_with_no_order`.
