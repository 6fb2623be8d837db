# Bug 470: an unstored response was erased if its repeat's gateway was paused just after asking for it

It was found by reading, as a limit of the fix of [bug 374](bug-374-late-news-of-an-earlier-reader.md), and is as old as the fix of [bug 10](bug-10-unstored-response-erased-early.md). It is shown in the ledger alone.

## How it showed
A client's connection broke while it read a response with `store: false` and an `Idempotency-Key`. It repeated its request in time, and the ledger recorded that. The gateway was then paused for longer than `--grace`, before it had
attached its reader. The response was erased while the client waited, although a stored one would have been revived.

## Cause
A repeat only restarted the grace. Nothing but its reader, one commit later, kept the response for longer.

## Fix
The ledger notes which gateways have asked for an unstored stream since it last heard of a new reader (`state/unstored.rs`). The grace erases nothing until it hears of another, or each of those gateways has been heard
steadily for 2 s or has exited. So a repeat that the gateway refuses, or a second copy of a request, does not keep the text.

## Test
`a_repeat_keeps_its_stream_while_its_gateway_is_paused_before_attaching_it` fails without the fix. `a_repeat_that_is_never_attached_keeps_its_stream_only_while_its_gateway_may_be_paused` and
`a_dead_gateway_that_attached_no_reader_does_not_keep_a_stream_after_the_next_repeat` show that the response is still erased.

## Cost
If a gateway dies unseen within 2 s of asking, and the client does not return, the response can be kept for `--retention`, as it is when a gateway dies while it sends one. The ledger's state has changed.
What the fix left is [bug 472](bug-472-repeat-unknown-to-the-ledger.md), since which the ledger notes each reader that has asked, and not only its gateway.
