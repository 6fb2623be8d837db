# Bug 230 (open): a late resume can restart a stream if it waits on the gateway that its client had left

It is left from [bug 223](bug-223-late-resume-restarts-a-stream.md). The client gets the reply that it had asked for.

## How it shows
A client leaves, and its gateway is cut off before it can release the stream. After the grace the client resumes at that same gateway, which is then paused while the request waits, or stays cut off for
a whole `--grace` of under 4 s. The resume gets the rest of the reply, in place of `stream_cancelled`. Since the fix of [bug 301](bug-301-pause-before-a-read-of-events.md), so does a late read of a response's events.

## Cause
The ledger records which gateways hold a stream, and not for which requests. So this request looks like one that the ledger heard in time, and whose answer was lost.

## What was tried
A fix was built and then undone. It refused a request if the gateway had seen the stream's last client leave over a grace before, and the ledger said that the stream had been abandoned for longer than the request had waited.
That refused [some clients that were in time](bug-345-timely-resume-taken-for-late.md), which loses their replies. It also still served a late client if an outage or an earlier pause hid how late it was, which was recorded as bug 299.

Numbering the requests, and reviving a stream only for one that the ledger had heard, was not built. It would refuse a client that came back in time to a gateway that was paused before any anchor heard of it.

Any such rule has to date the client's return. A request that lay unread at a paused gateway has no date, and no one else knows of one that got 503 from another gateway that was cut off.

## Test
`a_late_repeat_revives_nothing_although_it_waits_on_the_gateway_that_holds_its_stream` is expected to fail.
