# Bug 472 (open): an unstored response is erased while a repeat that the ledger does not expect waits on a paused gateway

It is what the fix of [bug 470](bug-470-pause-before-a-repeat-is-attached.md) leaves, and is as old. It was found by reading, and is shown in the ledger alone.

## How it shows
A client repeats a request with `store: false` and an `Idempotency-Key` in time, but at a gateway that is paused for longer than `--grace` before it has attached the reader. The client gets 410 in two cases.

- The ledger has not recorded the repeat, usually because the gateway was paused before it sent it.
- The ledger has, but it first hears of an earlier request's reader afterwards, and takes that for the repeat's. The earlier request must have been given up before it was answered.

## What was considered
In the first case the anchors see only a silent gateway, as they do when the client has gone for good. Keeping the response would mean keeping everyone's for as long as any gateway is silent, which [the API](../docs/api.md) does not allow.
A stored response is cancelled in that case too.

The second needs the pause to begin within one commit. It could be mended if the opening itself named its reader, which is also the cure that [bug 388](bug-388-late-opening-keeps-an-unstored-response.md) needs. That has not been tried.

## Test
`a_repeat_that_is_not_attached_keeps_its_stream_although_the_first_reader_is_reported_late` shows the second case, and is expected to fail.
