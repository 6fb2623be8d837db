# Bug 227 (open): a client that left a hung gateway can resume long after its grace

It came with the fix for [bug 195](bug-195-hung-gateway-is-killed.md), and is the lesser harm. The client gets the reply that it had asked for.

## How it shows
A client leaves, and its gateway is silent from then, or from some time within that client's grace, until it dies. A repeat within `--grace` of the report of that exit gets the whole reply,
where a client that left for longer than `--grace` is promised `stream_cancelled`. The same happens after a plain crash that is first seen over a second later, as when only the gateway's successor can see it.
A response then reads as `in_progress` until `--grace` after that successor has started. The anchors did see the links close, but [a firewall closes them alike](bug-149-live-gateway-taken-for-dead.md).

## Why no fix is possible
Take two clients of a paused gateway. One hangs up at once, and the other waits until the gateway is killed. The gateway runs no instruction in between, so it records and sends nothing of either,
and its kernel discards both connections. If both then repeat their requests, the cluster has seen the same things of each, and must answer them alike. One is owed its reply, and the other an error.
Only the client knows which it is, and OpenAI's clients do not say.

## Test
`a_client_that_left_a_hung_gateway_long_before_that_was_killed_cannot_resume` is expected to fail.
