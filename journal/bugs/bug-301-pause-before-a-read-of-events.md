# Bug 301: a client that resumed a response's events lost them if its gateway was paused before the answer

It is left from [bug 81](bug-81-pause-before-the-answer.md), and was found by reading the code for [bug 230](bug-230-late-resume-at-the-same-gateway.md).

## How it showed
A client asked for a response's events within the grace, and the ledger heard that. Its gateway was then paused for longer than the grace, before it had the answer.
On waking it gave the request up, although the client was still connected, and nothing revived the stream.

## Cause
A read of events finds its stream by a `Hold`, where a repeat uses an `Open`. The fixes of bugs 81 and [213](bug-213-short-grace-cancels-an-opening.md) covered only the second.

## Fix
Both now wait in the same way (`upstream/openings.rs`), and the answer to a `Hold` also says whether its gateway holds the stream.

## Test
`a_read_of_a_responses_events_survives_a_pause_of_its_gateway_before_the_answer`, in the gateway, fails without the fix. `a_reader_is_told_whether_its_gateway_had_asked_before_the_stream_was_abandoned` is in the ledger.

## Cost
[Bug 230](bug-230-late-resume-at-the-same-gateway.md) now applies to a late read of events too.

## Independent check
With real processes and `--grace 3s`, a read of events was sent just before a pause of 9 s. Before the fix it got 503. With the fix it got the whole response, of 900 tokens.
