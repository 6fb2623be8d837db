# A gateway in front of many cells

## The problem
A service of 40 cells has one address, one set of keys, and gateways that do not know of each other. Each must choose cells so that none is much busier than a lone cluster would be, although one key sends 40% of
the requests and one site takes 60%. A chat's turns should still meet their cached prefix. And all of that must work while the [directory](directory.md) is down.

## Choosing a cell
A small event model came before any cluster. It had about one gateway for each cell, 133 streams for each anchor, 600,000 chats of three turns on average, replies of 11 s, and loads that were announced every 500 ms.
It had no admission, so no cell ever refused. The figures are the load that a new stream meets at p99, as a multiple of the mean. A lone cell's is 1.12, from chance alone.

| design | 10 cells of 3 | 40 cells of 3 | 24 cells of 3 to 9 | the same, hard case | later turns in the same cell, of 40 |
|---|---|---|---|---|---|
| hash the API key | 4.51 | 17.51 | 6.31 | 6.28 | 100% |
| only the gateway's own site | 1.63 | 1.85 | 1.90 | 4.37 | 100% |
| hash the chat | 1.12 | 1.12 | 1.79 | 17.37 | 100% |
| the same, weighted by anchors | 1.12 | 1.12 | 1.10 | 6.05 | 100% |
| the least busy cell | 1.16 | 1.76 | 1.54 | 1.57 | 2% |
| the better of two at random | 1.05 | 1.04 | 1.03 | 1.06 | 3% |
| weighted hash, bounded at 1.02 of the mean | 1.06 | 1.05 | 1.04 | 1.42 | 80% |
| bounded at 1.05 | 1.07 | 1.06 | 1.06 | 1.46 | 95% |
| bounded at 1.25 | 1.12 | 1.12 | 1.10 | 1.65 | 100% |
| bounded at 1.05, own site first | 1.12 | 1.47 | 1.28 | 1.34 | 48% |
| **bounded at 1.05, overlapping turns spread** | 1.07 | 1.06 | 1.06 | 1.11 | 95% |

In the hard case every fifth cell is 25% slower, and all the busy key's chats begin with the same question, as few-shot prompts do.

Two guesses were wrong.
- **A bound does not tame one hot chat.** All gateways hear together that its cell has room, and fill it before the next announcement. A real conversation takes one turn at a time, so a gateway now keeps a chat's
  affinity only for one turn at once, and spreads the rest by their ids.
- **Preferring near cells is not free, even within the bound.** It kept 82% of requests on their site instead of 34%. But the busy site's cells sit at the bound, so its gateways rush together at whichever dips below, and half of
  all later turns lose their prefix. That costs more than the two round trips that it saves, so sites have no part in the choice.

The weights come from the layout, so a dead anchor moves no chat. The loads come from the anchors, so they need no directory.

A request that a cell refuses tries the least busy next. In an overload each would try all 40, with a fence and a claim for every step. So cells that say they are full are skipped, and attempts beyond the third are paid from a retry budget.

## Leaving a cell
A keyed request leaves once its claim is fenced. An unkeyed one has no claim. If only one anchor was sent it, that anchor's refusal is final. If it was hedged, the other copy could still be admitted, so the gateway erases it first.

A request does not leave a cell that has fallen silent. The gateway could not be sure of ending its stream there, unless it went on trying to erase it, and a copy of a gateway's virtual machine would then erase its original's replies.
The client gets 503, and its retry goes elsewhere.

## Without the directory
- **Search.** A resume asks every cell whether it has a record. `Find` would not do: it cannot tell a tombstone from nothing, and it sends the whole label. Only a search whose "no" becomes a 404 or 410 makes the anchors catch up.
  Otherwise each cell's leader would confirm its lead for every new keyed request in the service.
- **Private chats.** The first design refused every turn that is stricter than its key, which would have stopped the page's open private chats. Now a cell records a chat's level only if the directory has, so any cell's record is proof enough.
- **Chains of responses.** A response that ran as private for want of the directory passes that level on, which made its next turn stricter than its key, and so refused. A level from an earlier turn of the same chat now needs no record. One that is quoted from another chat still does.
- **Our own clients.** They could always use keys that name a cell, but would then need a cell before their first request, and would defeat the choice above. So they use ordinary keys, and take a prefix only when a refusal offers one.
  An ordinary key is offered one only if that attempt reached no cell. The page can then drop a key that it has sent once. Otherwise every page would try to erase those keys each second, for the whole outage, and each try is a search.

## What the directory adds
Two cells with `--cost free` answered one-token requests, one at a time, on eight cores of a busy machine. These are the medians of two rounds of 100.

| request | ms |
|---|---|
| with an `Idempotency-Key`, which commits a claim | 11.3 and 11.5 |
| without one, which only reads the chat's level | 10.5 and 10.4 |
| without one, while the directory's processes were stopped | 9.1 and 8.1 |

The first request after that stop waited 0.3 s. Our transport's first waited 4.1 s, as it would for an election, and its later ones took 0.11 s, nearly all of which is its own pause before a retry.

## The cost of links
Every gateway links to every anchor. Linking to three anchors of each cell was the plan, but it saves nothing in cells of three, and hides anchors from the dashboard.
So what an anchor pays for a large service is its number of gateways, and one cell can show that. These are an anchor's bytes to and from gateways, read from its sockets during `bench peak`.

| load | 3 gateways, kB/s | 39 gateways, kB/s |
|---|---|---|
| the usual peak; all links padded every 250 ms | 204 | 883 |
| 24 requests a second; the 39 padded every 4 s | 125 | 233 |

An anchor's whole traffic at the peak was about 1,800 kB/s, so padding alone would have made it 1.37 times a lone cell's. A service's links now pad seldom once they are 4 s old.

In the second row, with both clusters running at once, an anchor used 0.28 of a core with 3 gateways and 0.36 with 39, which is 1.27 times as much. But the machine was so busy that the peers hardly drafted.
When they did, in the first row, an anchor used 0.65, and the same difference would make 1.12. So this does not settle whether 1.2 is met. If it is not, two savings have yet to be tried: to acknowledge several deliveries at once, and to wake only the links whose streams a commit has touched.
