# Restarts, silent gateways and proxies

An independent check found no wrong token, but found that three everyday events at a gateway cost more than they had to.
The figures below are from one run each, with real processes in the test build, on 32 cores at a load average of over 150.
The options that were not chosen were only reasoned about, and were not built or measured.

## A rolling restart
A gateway closed its port at SIGTERM and exited 30 s later. Behind HAProxy, with 400 clients, that cut the replies of 13 stock clients, since 800 tokens can take longer.

A gateway now fails `/health` first, and goes on accepting for `--shutdown-delay`. The question was how to skip that delay where no balancer is watching.

| option | why not |
|---|---|
| always wait | every stop of a pilot or of `up` would take 10 s |
| wait only with `--behind-proxy` | a balancer that passes TLS through, or runs on the same machine, needs no such flag |
| wait if `/health` was asked lately | any script that waits for the service would cause a delay |
| wait for three failed checks | two balancers, or one monitor, would use them up early |

So the gateway remembers the longest gap between checks, and stops waiting when none has come for twice that long. A balancer keeps it waiting for the whole delay, and a
script that polled ten times a second keeps it for 0.2 s at most. Anyone can ask `/health`, but that can cause no more than the whole delay.

Then replies run until a whole `--drain` passes with no token for any client. A larger fixed limit would have cut some longer reply, and made every stop in an outage slow.
A client that reads very slowly can keep a gateway for long, so the units kill it after an hour. The price is that a lone gateway refuses new requests for as long as its longest reply takes.

In the same scenario, with 600 peers, all 3,764 replies now came whole and no request was refused. The three gateways took 41.6, 40.2 and 41.4 s to stop, so the units' old limit of 40 s would have cut replies too.

A second check ran the scenario with its kill after 40 s, which copied that limit. One run passed, with stops of 37.5 to 39.8 s. In another a gateway was killed, and one reply was cut.
Replies themselves took over 40 s on that busy machine, so no gateway could promise to stop sooner. With the units' hour, the stops took 35.5 to 41.2 s and nothing was cut.

## A gateway that falls silent
An unstreamed reply sends nothing until it is complete, so the transports could not tell a long reply from a gateway that had lost power. They waited for the caller's timeout, which is 10 minutes by default.

| option | why not |
|---|---|
| ask `/health` on the side | behind a balancer another gateway answers, and a rebooted gateway answers while the old connection stays dead |
| repeat the request every 10 s | each repeat reads the whole reply again, and counts against the key's allowance |
| TCP keep-alives | the kernel of a paused process answers them, and so does a proxy |
| stream the reply, and assemble it in the transport | each transport would need a second copy of the format of every API |
| send every client white space before the JSON | a later error would come with status 200, which breaks stock clients |

The transports now name a media type of ours in `Accept`. After 3 s such a request gets status 200 and a newline every 3 s, and then its real status and headers in a line of JSON before the body.
That line has the body's length, since nginx may end a body cleanly for a dead gateway. Keep-alives stop httpx's own timeout from ever passing, so the Python transports apply the caller's at each keep-alive.

With its gateway cut off 3 s into a reply, an unstreamed call through the transport was complete 13 s after it began. Stock clients still wait, unless their proxy gives up and retries.
A second check did this beside 400 clients. Calls through the transport were complete after 18 s, as were those on sound gateways.

## A patron's address
Behind a proxy all patrons were one account. `--trusted-proxies` lists the proxies whose `X-Forwarded-For` is believed. The header is read from its end, past the listed proxies, so what a client wrote there is never reached.

`--behind-proxy` alone does not trust the header. A proxy that only relays TCP, or nginx with its defaults, passes on whatever the client sent, and a patron could then claim a new address for each request.
If a listed proxy gives no readable address, the patron counts as that proxy and has the limits of one address. An account with no limits would have rewarded a malformed header.
`Forwarded` and `X-Real-IP` are ignored, since a proxy that maintains one header passes the others on as the client wrote them.

Through one HAProxy, 400 patrons at 400 addresses each began a reply, and all were admitted.
A connection now counts for the client of its latest request in every limit that goes by address. Only one that has sent no request yet counts for the proxy.
