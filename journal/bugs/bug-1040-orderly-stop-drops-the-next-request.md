# Bug 1040: an orderly stop failed the next request of each streaming client

An independent check of the clients found it. Behind HAProxy in TCP mode, SIGTERM failed one request of each `http.client` client of that gateway. Release 0.2.0 failed none.

## Cause
The fix of [bug 726](bug-726-connection-close-hides-a-cut.md) took `Connection: close` off every stream, because Node overlooks a cut in an answer that has it. A client that only streams therefore kept its connection, and found it closed.

## Fix
Every answer of a stopping gateway again tells its client to drop the connection (`ClosingNotice` in `gateway/src/shutdown.rs`). A stream whose client may be Node gets `Keep-Alive: timeout=0`, which Node obeys without overlooking a cut. All else gets `Connection: close`.
Node always sends `Connection: keep-alive`, and an application can set any user agent. So a client that sends that header counts as Node unless its user agent names Python or OkHttp.

## Cost
Another library that sends `Connection: keep-alive` and ignores `Keep-Alive` must notice by itself that its connection has closed. So must the client of a stream that began before SIGTERM and outlasted the delay, as in 0.2.0.

## Tests
`a_stopping_gateway_tells_each_streaming_client_not_to_use_its_connection_again`. `sdk/cuts.rs` still shows that every client sees a cut.
Bug 726's two tests in `api/shutdown.rs`, whose streams must lack `Connection: close`, now send Node's header.

## What is still open
The two kinds of client under "Cost" get no notice that they obey, so one request of each can fail.
No answer suits every client of the first kind. Node's `undici` can send the very same headers, and `Connection: close` would hide a cut from it, which is worse than one failed request.
Resetting the connection at a cut would not show it either, since Node 20's source takes `ECONNRESET` for the end of such a body. For the second kind the headers have already been sent, and HTTP/1.1 has no later notice.
`a_stopping_gateway_tells_a_client_that_only_looks_like_node_to_close_its_connection` shows the first kind, and is expected to fail.
