# Bug 985: a client never left a gateway that was cut off from every anchor

An independent check of the clients suspected it. With one of two gateways cut off in mid-reply, both transports waited for as long as the cut lasted, streamed or not.

## Cause
The gateway's keep-alives are the same in an outage as in a long prefill.

## Fix
A client that sends `X-Draftmesh-Fails-Over: 1` gets `: cut off` as its keep-alive once no anchor of its reply's cell has served the gateway for 4 s.
A transport then asks the other gateways' `/health`, and leaves if one passes. From then until it is served, a 503 uses up no attempt, since the reply's cell may be down for everyone. The page, which never gives up, simply asks again.

Two simpler designs were rejected. Leaving after 10 s of keep-alives would send every slow request again and again. Leaving with no health check would fail in a general outage, when a load balancer takes no new connection, whereas a client that stays gets its reply.

## Cost
Replies of 300 tokens now ended 5 to 8 s after the cut. In an outage each waiting call makes a health check for each gateway every 3 s. A gateway of the last release still holds its clients.

## Test
`only_a_client_that_can_fail_over_is_told_that_its_gateway_is_cut_off`, the cases with "cut off" in `scripted_gateways.json`, and "the page leaves a gateway that says that it is cut off from the anchors".

At first a gateway that was stopping did not say that it was cut off, which was [bug 1042](bug-1042-stopping-gateway-hides-that-it-is-cut-off.md).
