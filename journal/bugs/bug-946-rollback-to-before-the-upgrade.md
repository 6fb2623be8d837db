# Bug 946: a rollback to before the upgrade went unnoticed

## How it showed
An independent check of the core reverted the servers to images that held release 0.2. A gateway that had seen later writes served on, so a confirmed reply got 404 and an erased one 200.

## Cause
An anchor of that release tells of no history, and was not judged. Beside one such anchor the others keep an empty history, which counted as only lagging.

## Fix
Writes are counted only once every anchor has been upgraded. So a gateway that has seen one takes a missing or empty history for a rollback.

## Cost
Such a ledger can record that the loss is accepted only after it has been upgraded again.

## Test
`a_rollback_to_before_the_upgrade_is_noticed`.
