# Bug 1066: behind a TCP balancer, a client never left a gateway that was cut off

**Found by** an independent check of the clients.

**How it showed.** Two gateways were behind HAProxy in TCP mode, and one was cut off from the anchors. HAProxy dropped it, and any new connection was served. But a chat page that had used it stayed at Reconnecting.

**Cause.** Such a balancer chooses a gateway once for each connection. The page's health checks and retries went down a kept connection, and kept it in use.

**Fix.** A gateway that no anchor serves tells each client to drop its connection, just as a stopping one does (`gateway/src/server.rs`). Running replies keep their connections.

**Cost.** In an outage, each request needs a new connection. If the balancer has dropped every gateway, a client that had a connection now gets a connection error in place of a 503, as a new client does, and an open dashboard says that its gateway does not answer.

**Test.** `a_gateway_that_no_anchor_serves_tells_each_client_to_drop_its_connection`.
