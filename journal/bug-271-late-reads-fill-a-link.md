# Bug 271: late reads of one stream could shut out a gateway's other callers

The fix of [bug 195](bug-195-hung-gateway-is-killed.md) caused this. An independent check found it by reading, and showed it with whole anchors. It has not been tried through a real gateway, whose limits on each key also apply.

## How it showed
A caller has an abandoned stream whose gateway is silent. It asks for that response's events about 2,000 times a second at each anchor, and hangs up each time. Other requests through the same gateway are then refused as unavailable.

## Cause
Each such read waits for a second for the report of an exit, even if its client has gone. An anchor lets a gateway have 2,048 requests unanswered.

## Fix
At most four requests for one stream wait at an anchor. Further ones are answered at once.

## Test
`late_reads_of_one_stream_do_not_shut_out_a_gateways_other_callers`, with whole anchors.

## Cost
A client that sends more than four repeats at once, before its gateway's exit has been reported, can get `stream_cancelled` for the others, as in [bug 228](bug-228-hung-gateway-dies-unseen.md).

## Independent check
By reading, the limit is for each stream, so a caller with over 500 abandoned streams on a silent gateway is held back only by the limits on its key. That was not run.
