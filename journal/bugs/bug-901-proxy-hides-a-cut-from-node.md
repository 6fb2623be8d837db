# Bug 901: behind some proxies, Node takes a cut reply for a whole one

Behind a proxy that closes each connection, or HAProxy with HTTP/2, the stock SDKs for Node can take a reply whose gateway was killed for a whole one.

An independent check of the clients got 67 of 3,068 characters with no error. Only HTTP's framing tells of a cut, since the SDKs do not require a last event, and these proxies and Node lose it between them.

A later check found the same with Python's `openai` and `anthropic` SDKs behind HAProxy by HTTP/2 (`http2=True`): six of six cut replies ended with no error. They raised one by HTTP/1.1, and behind nginx by HTTP/2.

A killed gateway sends nothing more, so a cure would have to keep every stream in a state that the client cannot take for an end. Six such states were tried, from a small server that sent `Connection: close` and then hung up, with OpenAI's SDK 6.49.0:
half a line of an error event, an error event without its blank line, a promised trailer, and an unfinished gzip, deflate or Brotli stream. Node 20.20.2 raised no error for any of them, and Node 26.15.1 raised one even for a plain cut.
A `Content-Length` is checked, but is not known in advance. A reset in place of an orderly close would not help either: Node 20's source takes `ECONNRESET` for the end of such a body.

## Fix
It had been argued that no cure exists, since a dead gateway sends nothing and no header reveals the proxy. But there are such states, in how the SDKs decode an unfinished last line.

- Python's SDKs decode it strictly, so half a UTF-8 character raises an error. That half can be in a comment.
- Node's SDKs drop a byte order mark from each line. A last line that is only that mark therefore counts as blank, and dispatches the pending event. If that event's data is empty, OpenAI's SDK fails to parse it as JSON. Anthropic's skips empty events, so for it the pending type is `error`.

`gateway/src/keep_alive/cut_guard.rs` ends every write to those SDKs in such a state, and the next write finishes the line as one that any parser ignores. The gateway need not know of the proxy.
Resetting the event's type with an empty `event:` line was rejected, since a parser may tell that from no type. Refusing Node's streams that have `Connection: close` was rejected, since nginx sends that header too.

## Cost
Each write is 5 to 18 bytes longer. The error is a parser's, and does not say that the gateway died. The cure relies on details of the SDKs, which the tests watch.
A program that sends an SDK's headers but reads the bytes itself sees the extra lines, and must not decode each chunk apart.

## What no gateway can cure
A client with another parser that requires no last event still takes such a cut for an end. So can an SDK, if the gateway dies after the kernel has taken only part of a write, which needs a client that is far behind.
The gateway chooses neither where such a write is cut nor what the proxy sends afterwards.

## Tests
`every_client_raises_an_error_if_its_gateway_is_killed_behind_a_proxy_that_closes_connections` has HAProxy's `option httpclose`.
`every_client_raises_an_error_if_a_proxy_ends_its_stream_as_if_it_were_whole` has a relay that ends the body properly, as HAProxy does by HTTP/2.
