# Bug 16: an anchor that was short of file descriptors ended replies with `schema_too_costly`

## How it showed
An independent check left one anchor three spare descriptors, and sent 30 requests with a trivial schema. All were accepted, and 6 then ended with
an error that blames the schema.

## Cause
A reply failed after 50 attempts to start its grammar's worker, and at once if no thread could be started for its account.

## Fix
The reply waits, and tries again at intervals that grow from 0.1 to 1 s. It holds no thread meanwhile, so the account's running replies go on at full speed and
free their descriptors. A failed start also ends the pool's idle workers, which hold descriptors too. If no thread could be started, the pass loop tries again
whenever it looks for the mask. `draftmesh generate` waits in the same way. Only a peer gives up, since it can draft without the grammar.

## Test
- `a_reply_outlasts_a_shortage_of_descriptors_and_a_peer_goes_on_without_its_grammar`
- `a_reply_for_which_no_thread_could_start_is_served_once_one_can`

## Cost
A waiting reply is not moved to another anchor. It stays paused for as long as its anchor cannot start a process.

## Independent check
The case was run again on a heavily loaded machine, and all 30 replies finished.
With the fix switched off, both tests failed.
