# Bug 393 (open): a dead gateway's reader that is attached late keeps a response that has been sent

It is what the fix of [bug 374](bug-374-late-news-of-an-earlier-reader.md) leaves. It was found by reading, and is shown in the ledger alone.

## How it shows
A client asks for a response with `store: false` and an `Idempotency-Key`. Its gateway opens the stream, tells an anchor of the reader, and dies. That anchor is so slow that the client's repeat at another gateway is attached first.
The client gets its whole response, which is then kept for `--retention`. If the first gateway is only paused or cut off, the response is erased when it returns.

Since a part of [bug 471](bug-471-vanished-client-erases-a-response.md) was fixed, the same happens if the dead gateway's request was logged after the repeat, although its reader was attached first.

## Cause
The ledger erases nothing while a reader is present, unless one that both asked and was attached later has superseded it.

## What was considered
The log holds the same commands if the reader that is attached last is the repeat, its gateway is paused, and the other gateway has written the reply to a connection that was already broken. Erasing the response would lose it in that case, which is worse.
Only knowing that the gateway is dead tells the two apart, and the ledger learns that only if another node shares its machine. That has not been tried.

## Test
`a_stream_that_has_been_sent_is_erased_although_a_dead_gateways_reader_was_attached_late` and `a_stream_that_has_been_sent_is_erased_although_a_dead_gateways_request_was_logged_late` are expected to fail.
