# Bug 1920: `join` refused a removed server that had erased its ledger

## How it showed
An independent check of the operator's tools followed the manual's "remove it and invite it again". `join` said that the data folder might hold a ledger, although it held only the server's key and the mark of its removal.

## Cause and fix
Any unknown file counted as a ledger, and the mark was one. `join` now accepts a folder in which the erasure is complete, and deletes the mark once the new settings are in place. It still refuses one that has a log.

## Test
`a_removed_server_that_has_erased_its_ledger_joins_again_as_it_is`.
