# Bug 1779: a terminal keeps a port open, passes its disk's limit, or works with no watcher

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
- Six terminals with `--share-listen` had addresses that are not private. All six kept their ports open, where three may.
- A terminal paused when its watcher of input was killed, but worked again once it was restarted.
- A terminal that could not write its cache left a model in the temporary folder each time that it was killed, and so passed `--disk-mib`.

The Debian unit hides the last two.

## Cause
- `anchor/src/branches.rs` discards an offer from such an address, and counts only live offers towards the three.
- `peer/src/user_activity.rs` requires a watcher only once this process has seen one.
- `peer/src/model_cache.rs` makes a new temporary folder at each start, and only an orderly exit deletes it.

## The cure to try
Tell a terminal to leave if its offers are not passed on. With `--activity`, always pause while there is no watcher. Use one named temporary folder with a lock, and clear it at the start.

## Test
`at_most_three_terminals_stay_to_serve_a_file_on_addresses_that_are_not_private` and `nothing_can_be_told_after_a_restart_either_if_the_watcher_has_ended` are expected to fail. The temporary folder has no test yet.
