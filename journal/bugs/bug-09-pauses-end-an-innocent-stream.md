# Bug 9: six pauses of anchors, with no crash, ended an innocent stream

## How it showed
An independent check paused the owner of a long prompt six times, each time until it was evicted. No process died, and the
stream ended with `stream_crashed_servers`.

## Cause
Every eviction counted as a crash against the evicted anchor's streams, even if the same process then joined again.

## Fix
An eviction is recorded with its cause unknown (`state/crashes.rs`). It becomes a crash only if the anchor joins again as a new
process, and only crashes can end a stream. A refused connection is not taken as proof, since a firewall can cause one. An anchor
that dies in silence, as while it writes a core dump, still counts once it has restarted.

## Test
`owners_that_were_only_paused_or_cut_off_count_against_no_stream`, in the ledger.
`a_stream_is_ended_if_its_owners_are_evicted_for_silence_and_then_restart` guards the other side.

## Cost
The ledger's state keeps up to 64 losses for each running stream, in place of a count.

## Independent check
The case that showed the bug was run again, and the code was searched for other ways to count a pause as a crash. None was found.
