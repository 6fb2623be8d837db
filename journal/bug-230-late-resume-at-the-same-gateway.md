# Bug 230 (open): a late resume can restart a stream if it waits on the gateway that its client had left

It is left from [bug 223](bug-223-late-resume-restarts-a-stream.md). The client gets the reply that it had asked for.

## How it shows
A client leaves, and its gateway is cut off before it can release the stream. After the grace the client resumes at that same gateway, which is then paused while the request waits, or stays cut off for
a whole `--grace` of under 4 s. The resume gets the rest of the reply, in place of `stream_cancelled`.

## Cause
The ledger records which gateways hold a stream, and not for which requests. So this request looks like one that the ledger heard in time, and whose answer was lost.

## What a fix needs
None has been tried. Each request would carry a number of its own, which the ledger would keep beside the holder. A gateway's request ids only grow, so they could serve.

## Test
`a_late_repeat_revives_nothing_although_it_waits_on_the_gateway_that_holds_its_stream` is expected to fail.
