# Bug 1778: a download crawls, or never ends

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
- A download's round trip grew by 20 ms for good. Three minutes later it ran at 26 kB/s, on an idle link.
- One bit of a draft model flipped on the disk of a branch's anchor. The branch's terminals gave up and blamed their own disks, although two other anchors had good copies.

## Cause
- `anchor/src/peers/download/pacer.rs` keeps the shortest round trip of the whole connection, so it takes the new delay for a queue.
- After a wrong piece, `peer/src/download/fetching.rs` asks the same anchor again, and that anchor never checks its file.

## The cure to try
Take the shortest round trip of the last few minutes. Ask another anchor after a wrong piece, and have the first hash its file again.

## Test
`a_download_regains_its_share_within_ten_minutes_if_its_round_trip_grows_for_good` is expected to fail. The damaged file has no test yet.
