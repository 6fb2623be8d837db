# Bug 1775: one join token can keep all other terminals from fetching a model

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
A token with `--terminals 1` kept other tokens' wiped terminals from getting any piece, in two ways. It downloaded the file's start again and again from eight addresses. Or it opened 200 sessions that claimed to have the whole file.

Bug 1655 is a third way, for a token with no limit: it joins an anchor first, with over 200 peers that pass their probes.

## Cause
In `anchor/src/branches/branch.rs`, every byte lengthens a turn, and tokens' shares are weighed only when a turn is free. A session that says it is whole counts as a coming peer for as long as it is connected. And `demand.rs` counts the pool's peers without regard to their tokens.

## The cure to try
End a turn once it has carried the file, and take one from a token that has more than its share. Count a claim only for the time that joining takes. Let no single token meet an anchor's whole demand.

## Test
`a_join_token_whose_downloads_never_end_gives_a_turn_to_another` and `terminals_that_claim_to_have_a_file_and_never_join_soon_stop_counting_as_peers` are expected to fail. Bug 1655 has no test of its own, since the planner of downloads is not told the peers' tokens.
