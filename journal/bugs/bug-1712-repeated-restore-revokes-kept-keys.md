# Bug 1712: a repeated restore revoked the keys that it was told to keep

## How it showed
An independent check of the operator's tools interrupted `restore --keep operator`, and ran it again with three names. It succeeded, and two of those keys stayed revoked with no word of that.

## Cause
The first run wrote its answer into `keys.json` as revocations, and every server that joined copied them. The second took them for the lost cluster's. `--keep` also accepted the name of a revoked key.

## The rule and the fix
An answer binds only the restore for which it was given. Until a ledger imports it, `keys.json` also holds what the answers have overruled: the keys that only they revoked, and the page that the folder had before.
A restore or a `join` reads the folder without the answers (`secrets/src/folder/restoring.rs`). A joining server that has a real revocation of such a key keeps it as a real one. Naming a revoked key in `--keep` is now an error.

Keeping the answers out of the folder until the founding was rejected. A pilot founds its cluster as it starts, and after `--secrets` or an interruption an operator may run `anchors found`. Each would then have revived keys that were not kept.

## Cost
Each run must be given all its answers, so a second one must repeat `--revoke`.

## Test
`a_restore_that_is_run_again_keeps_the_keys_that_the_first_run_did_not`.
