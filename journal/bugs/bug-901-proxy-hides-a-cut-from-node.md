# Bug 901 (open): behind some proxies, Node takes a cut reply for a whole one

Behind a proxy that closes each connection, or HAProxy with HTTP/2, the stock SDKs for Node can take a reply whose gateway was killed for a whole one.

An independent check of the clients got 67 of 3,068 characters with no error. Only HTTP's framing tells of a cut, since the SDKs do not require a last event, and these proxies and Node lose it between them. A gateway that has been killed can do nothing about that. No fix has been tried since it was found.

**Test.** `node_raises_an_error_if_its_gateway_is_killed_behind_a_proxy_that_closes_connections` is expected to fail. It has HAProxy's `option httpclose` and Node 20. Node 26 raises an error there, so the test would then need the case of HTTP/2.
