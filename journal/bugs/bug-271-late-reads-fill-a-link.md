# Bug 271: late reads of one stream could shut out a gateway's other callers

The fix of [bug 195](bug-195-hung-gateway-is-killed.md) caused this. An independent check found it by reading, and showed it with whole anchors. It has not been shown through a real gateway, whose limits on each key also apply.

## How it showed
A caller has an abandoned stream whose gateway is silent. It asks for that response's events about 2,000 times a second at each anchor, and hangs up each time. Other requests through the same gateway are then refused as unavailable.

## Cause
Each such read waits for a second for the report of an exit, even if its client has gone. An anchor lets a gateway have 2,048 requests unanswered.

## Fix
At most 1,024 requests wait at an anchor, and further ones are refused for the moment. The first fix let four wait for each stream and answered the rest at once, which left bugs [315](bug-315-late-reads-of-many-streams.md) and [316](bug-316-fifth-reader-is-turned-away.md).

## Test
`late_reads_of_one_stream_do_not_shut_out_a_gateways_other_callers`, with whole anchors.

## Cost
That of [bug 315](bug-315-late-reads-of-many-streams.md).

## Independent check
The test failed with the first fix switched off. Through a real gateway, with that fix, one key sent about 10,000 reads a second for 8 s and hung up on each. Every request with another key got 200 within half a second.
With whole anchors, the check found bugs 315 and 316.
