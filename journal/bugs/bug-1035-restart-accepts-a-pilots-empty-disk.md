# Bug 1035: restarting a pilot's gateway accepted the loss of its disk

## How it showed
An independent check of the operator's tools emptied a pilot's data folder. The gateway gave 503 until it restarted, and then served with no `anchors choose`. Open peers drafted private chats' later turns.

## Cause
A restarted gateway excused any ledger that lacked the first write which it had seen, even in its own cluster.

## Fix
The rule of [bug 966](bug-966-pilot-rollback-to-before-the-upgrade.md) has no such exception, and [bug 1007](bug-1007-restore-opens-private-chats.md)'s keeps those turns private. It costs one `anchors choose` after a pilot has lost its disk.

## Test
`a_pilot_that_loses_its_data_folder_keeps_its_keys_and_its_page`
