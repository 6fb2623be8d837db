# Bug 1098: behind a TCP balancer, a short loss of the quorum failed stock SDKs

**Found by** an independent check of the fix of [bug 1066](bug-1066-kept-connection-stays-with-a-cut-off-gateway.md), which caused it.

**How it showed.** Two gateways were behind HAProxy in TCP mode, and two anchors paused for 9 s. All 18 requests that the stock Node SDK sent after 3 s failed with a connection error. Before that fix, none did.

**Cause.** A gateway told its clients to drop their connections as soon as no anchor served it. The balancer had dropped every gateway, so each retry failed at once, where a kept connection would have held it for 4 s.

**Fix.** A gateway does so at once only if it reaches no anchor. If an anchor answers and has no quorum, it waits 15 s, which is longer than an SDK's three attempts last (`Upstream::seems_cut_off`).
It cannot wait for ever, since a gateway that is cut off together with one anchor sees just the same.

**Cost.** The clients of such a gateway move after 15 s. If every anchor is out of reach of every gateway, or an outage lasts over 15 s, a retry can still get a connection error, as a new client does.

**Test.** `a_client_keeps_its_connection_while_its_retries_could_outlast_a_lost_quorum`.
