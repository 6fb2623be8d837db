# Bug 1773: one token's download sessions can take half of an anchor's core

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
A token with `--terminals 1` opened 64 download sessions that reported their progress without pause. They took 30 to 46% of the anchor's only core, where peers may have 4%, and no terminal could join meanwhile.

## Cause
`Session::listen`, in `anchor/src/peers/download/pieces.rs`, charges nothing for a message beyond its bytes, and goes on reading while admission is closed. Only joined peers are ever dropped, so the debt is never repaid.

## The cure to try
Give every connection the same prices for its messages, and let the anchor drop download sessions too.

## Test
`a_download_sessions_reports_are_read_no_faster_than_a_joined_peers_drafts` is expected to fail. It shows the missing price, on a paused clock.
