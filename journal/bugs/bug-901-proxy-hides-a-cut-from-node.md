# Bug 901 (open): behind some proxies, Node takes a cut reply for a whole one

Behind a proxy that closes each connection, or HAProxy with HTTP/2, the stock SDKs for Node can take a reply whose gateway was killed for a whole one.

An independent check of the clients got 67 of 3,068 characters with no error. Only HTTP's framing tells of a cut, since the SDKs do not require a last event, and these proxies and Node lose it between them.

A later check found the same with Python's `openai` and `anthropic` SDKs behind HAProxy by HTTP/2 (`http2=True`): six of six cut replies ended with no error. They raised one by HTTP/1.1, and behind nginx by HTTP/2.

A killed gateway sends nothing more, so a cure would have to keep every stream in a state that the client cannot take for an end. Six such states were tried, from a small server that sent `Connection: close` and then hung up, with OpenAI's SDK 6.49.0:
half a line of an error event, an error event without its blank line, a promised trailer, and an unfinished gzip, deflate or Brotli stream. Node 20.20.2 raised no error for any of them, and Node 26.15.1 raised one even for a plain cut.
A `Content-Length` is checked, but is not known in advance. A reset in place of an orderly close would not help either: Node 20's source takes `ECONNRESET` for the end of such a body. So the cure lies with the proxy's settings, a newer Node, or our transport.

**Test.** `node_raises_an_error_if_its_gateway_is_killed_behind_a_proxy_that_closes_connections` is expected to fail. It has HAProxy's `option httpclose` and Node 20. Node 26 raises an error there, so the test would then need the case of HTTP/2.
