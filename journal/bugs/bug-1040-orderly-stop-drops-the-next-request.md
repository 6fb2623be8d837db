# Bug 1040: an orderly stop failed the next request of each streaming client

An independent check of the clients found it. Behind HAProxy in TCP mode, SIGTERM failed one request of each `http.client` client of that gateway. Release 0.2.0 failed none.

## Cause
The fix of [bug 726](bug-726-connection-close-hides-a-cut.md) took `Connection: close` off every stream, because Node overlooks a cut in an answer that has it. A client that only streams therefore kept its connection, and found it closed.

## Fix
Every answer of a stopping gateway again tells its client to drop the connection (`ClosingNotice` in `gateway/src/shutdown.rs`). A stream whose client may be Node gets `Keep-Alive: timeout=0`, which Node obeys without overlooking a cut. All else gets `Connection: close`.
Node's `undici` always sends `Connection: keep-alive`, and an application can set any user agent. At first, every client with that header counted as Node unless it named Python or OkHttp, so another library that ignored `Keep-Alive` still lost a request.
But undici always writes `Host` and then `Connection` ahead of all other headers. So a client with that header now counts as Node only if it has that order, names Node, or has no user agent.

## Tests
`a_stopping_gateway_tells_each_streaming_client_not_to_use_its_connection_again`, `a_stopping_gateway_tells_a_client_that_only_looks_like_node_to_close_its_connection` and `undici_is_known_by_the_order_of_its_headers_under_any_user_agent`. `sdk/cuts.rs` still shows that every client sees a cut.

## What is still open
The client of a stream that began before SIGTERM and outlasted the delay gets no notice, since its headers have been sent and HTTP/1.1 has no later one. Its connection is closed as an idle one would be, and a client that does not check for that fails one request.
`the_request_after_a_stream_that_has_outlasted_the_stop_is_answered` is expected to fail for that. A cure would have to wait on each such connection for a request that may never come, and then serve a whole new reply, so every stop would take longer.
