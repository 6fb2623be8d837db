# Bug 195 (open): a client that waited on a hung gateway loses its reply when that gateway is killed

No token is wrong, but an accepted request fails.

## How it shows
[An independent check](check-after-the-fixes.md#a-third-check) paused a gateway for 46 s, killed it and started it again. Two clients had been waiting there for unstreamed replies, each with an
`Idempotency-Key`. They repeated their requests 0.1 s after their connections broke, and got 410 `stream_cancelled`. They had been away for far less than `--grace`, so that breaks R7, B8 and O1 in
[the list](../docs/verdicts.md).

A client that streams through the wrappers in `clients/` should not be affected, since it moves to another gateway after 10 s of silence. The others must ask again with a new `Idempotency-Key`.

## Cause
The grace is counted from when a gateway last followed the stream, and not from when the client left. After that, only a connection that is still open can have the stream
[revived](bug-08-paused-gateway-loses-replies.md), and the gateway's death closes it. Once a node has [seen the exit](bug-149-live-gateway-taken-for-dead.md), the stream is cancelled for good.

## What a fix needs
None has been tried. A repeat would have to revive a stream whose gateway is silent, and an exit would have to begin a new grace period instead of releasing the gateway's streams.

The ledger cannot tell this client from one that left when the gateway fell silent. So that client's stream would also go on after its grace, which is the lesser harm.
`neither_a_repeat_nor_a_follower_revives_a_stream` and the tests of exits in `abandonment.rs` ask for the present behaviour, and would have to be replaced.

## Test
`a_client_that_waited_on_a_hung_gateway_can_resume_when_that_is_killed` is expected to fail.
