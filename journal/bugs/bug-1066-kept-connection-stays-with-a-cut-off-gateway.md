# Bug 1066: behind a TCP balancer, a client never left a gateway that was cut off

**Found by** an independent check of the clients.

**How it showed.** Two gateways were behind HAProxy in TCP mode, and one was cut off from the anchors. HAProxy dropped it, and any new connection was served. But a chat page that had used it stayed at Reconnecting.

**Cause.** Such a balancer chooses a gateway once for each connection. The page's health checks and retries went down a kept connection, and kept it in use.

**Fix.** A gateway that reaches no anchor, or that none has served for 15 s, tells each client to drop its connection, just as a stopping one does (`gateway/src/server.rs`). Running replies keep their connections. At first it did so in every outage, which caused [bug 1098](bug-1098-short-outage-fails-sdks-behind-a-tcp-balancer.md).

**Cost.** In such an outage, each request needs a new connection. If the balancer has dropped every gateway, a client that had a connection now gets a connection error in place of a 503, as a new client does, and an open dashboard says that its gateway does not answer.

**Tests.** `a_gateway_that_no_anchor_has_served_for_long_tells_each_client_to_drop_its_connection` and `a_gateway_that_reaches_no_anchor_tells_its_clients_to_drop_their_connections_at_once`.
