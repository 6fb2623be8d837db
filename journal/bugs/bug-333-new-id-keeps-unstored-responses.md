# Bug 333 (open): a gateway that takes a new id does not erase the unstored responses that it was sending

It is the price of the fix of [bug 295](bug-295-copy-cancels-its-originals-replies.md). It was found by reading, and is shown in simulated time.

## How it shows
A virtual machine is copied while its gateway runs, or is put back to a snapshot of its memory, and that gateway takes a new id. Some of the clients that it has then are really its own.
Their responses with `store: false` are kept until `--retention` ends, and their streams without an `Idempotency-Key` run on for `--grace` when they leave. A gateway that is never copied is not affected.

## Cause
The gateway reports nothing of the clients that it had before it took the new id, because it cannot tell which of their streams the other process is sending.

## What was considered
A client that arrived on links which have lasted is surely this process's own. But both processes made the same ids for streams until then, so two equal requests share one stream, and erasing it would end the other client's reply.
That would bring back bug 295, which is worse, so it was not built. A fix needs the ledger to count the readers of every unstored stream, under ids that the two processes cannot share.

## Test
`an_unstored_response_is_erased_although_its_gateway_took_a_new_id_while_sending_it` is expected to fail.
