# Bug 374 (open): late news of an earlier reader displaces the one that has an unstored response

It was found by reading, beside [bug 372](bug-372-departed-client-displaces-a-reader.md), and came with the fix of [bug 10](bug-10-unstored-response-erased-early.md). It is shown in the ledger alone, and not with whole anchors.

## How it shows
A client reads a response with `store: false` and an `Idempotency-Key`, leaves, and repeats its request. The news of its first reading is committed after that of its second, because a gateway or an anchor was slow.
The second reader's word then counts for nothing. The response is not erased when it has been sent, but a grace later, or when `--retention` ends if the first reader's departure had been committed already.
If that departure comes last, and the second gateway is paused for longer than `--grace`, the response is erased while its client waits.

## Cause
The ledger takes the order of the readers from the order in which their news is committed, and remembers only the latest.

## What was considered
Each reader needs a number that the ledger gives it when its stream is opened, so that a lower one can be ignored. That changes the link and the ledger's state, and has not been tried.

## Test
`a_late_word_of_an_earlier_reader_does_not_keep_a_stream_that_has_been_sent` is expected to fail.
