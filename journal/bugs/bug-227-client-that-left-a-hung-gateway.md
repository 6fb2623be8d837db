# Bug 227 (open): a client that left a hung gateway can resume long after its grace

It came with the fix for [bug 195](bug-195-hung-gateway-is-killed.md), and is the lesser harm. The client gets the reply that it had asked for.

## How it shows
A client leaves, and its gateway is silent from then, or from some time within that client's grace, until it dies. A repeat within `--grace` of the report of that exit gets the whole reply,
where a client that left for longer than `--grace` is promised `stream_cancelled`. A response reads as `in_progress` for that time.

A plain crash [is told apart](bug-268-plain-crash-begins-a-grace.md), unless it is seen late and the signs of it are missing or blurred. That is so if no anchor could report that the links closed,
if a link had just timed out, if a paused anchor reports its link late, or if the gateway's file in `/dev/shm` is out of reach.

## Why no fix is possible
Take two clients of a paused gateway. One hangs up at once, and the other waits until the gateway is killed. The gateway runs no instruction in between, so it records and sends nothing of either,
and its kernel discards both connections. If both then repeat their requests, the cluster has seen the same things of each, and must answer them alike. One is owed its reply, and the other an error.
Only the client knows which it is, and OpenAI's clients do not say.

An independent check agrees for a gateway that hangs. The argument also covers a client that had left shortly before, since it may have come back in time and waited in the kernel's queue.
It does not cover a gateway that is only cut off. That one sees its client leave, and could leave word of each stream on its machine for whoever sees its exit. This has not been tried.

## Test
`a_client_that_left_a_hung_gateway_long_before_that_was_killed_cannot_resume` is expected to fail.
