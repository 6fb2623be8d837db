# The list of terminals

## The problem
The dashboard listed connections, at most 25 in each state for each anchor. A peer that stopped simply vanished. So did one that a patron was using, or that was
still downloading, since those hang up too. No one could ask which of 2,400 desktops had not been seen since Friday.

## Where the rows are kept
Only the last option was built. The others failed a requirement on paper.

| option | why not |
|---|---|
| each gateway's memory | A restart loses exactly the missing terminals |
| a file on each anchor | It costs the log nothing, but a dead or replaced anchor silently takes its missing terminals with it |
| the directory | A cluster on its own has none, so there would be two designs |
| the ledger, with a row a minute for each terminal | That is 800 rows a second at 48,000 terminals, and the log would show when each desktop was in use |
| **the ledger for what lasts, and anchors' memory for what is happening now** | |

A gateway reads both, from every cell, and keeps the latest news of each join token and name. An anchor writes a row when it is new, when its lasting reason or its version changes,
and otherwise every ten minutes. The rows ride in the numbered batch that carries the daily totals, so a repeat counts no token twice.

## Knowing why
An anchor sees for itself a refusal, a quarantine, a closed socket and missed pings. Only the peer knows that it is paused, downloading, short of memory or stopping. It could have kept a socket open to say so,
but that needs pings, and a place on the anchor. It *checks in* instead: one message on a new connection, once a minute. A free peer already asks for the catalog that often.
Its release goes in `User-Agent`, so `Hello` did not change. The peer knows nothing of batteries, so that is not a reason. Of a killed peer, the list says only that its connection closed.

"Someone is using it" never reaches the ledger, and nor does it cause a write. A hang-up is held back for two seconds, in case that notice follows it.
An older release sends no notice, and an independent check found that the ledger then kept the moment at which the patron sat down. Such a hang-up now causes no write, and the sighting goes back to the last routine one.
Until it is compacted, the log still shows in which ten minutes a terminal supplied tokens, and when an older release returned.

## The bound
Dropping the oldest row for a new one would let a thief push out exactly the missing terminals. Preferring rows that have supplied tokens fails too, since a thief can draft well.
So no row ever displaces another. The price is that a full branch remembers no new terminal until the operator forgets some, and the list warns of that. Join tokens take turns in a batch of at most 512 rows,
and one anchor writes a row at most six times in ten minutes.

## What it costs
These are from the dev profile, with three anchors on a 32-core machine whose load average was 100 to 160. So the times are upper bounds, and the worst of them, up to 150 ms, are not shown.

| what | at 2,400 terminals | at 48,000 |
|---|---|---|
| the pass loop's sample, once a second (median, about 730 peers on the anchor) | 0.25 ms | not measured; it depends only on one anchor's peers |
| choosing a batch, every 5 s, on another thread (median) | 1.6 ms | not measured, likewise |
| a row in the log | 64 bytes | not measured |
| the log in a steady state, computed from that | 0.26 kB/s | 5 kB/s, for all cells together |
| a snapshot | 0.15 MB | 3.4 MB |

The 2,400 were simulated peers with churn, under 200 streams for a minute. One anchor wrote 1,733 rows in its first 80 s, and about 9 a second towards the end of that.
The list had 2,400 rows, and its 97,588 tokens equalled the daily totals'. The pass loop also adds to one more map for each accepted token, which was not timed by itself.

For the times below, the terminals checked in over real connections to one cluster, and all but three never joined. They are medians, in ms, except that the page was timed once.

| interface | 10 | 2,400 | 48,000 |
|---|---|---|---|
| the first 200 rows over HTTP, read afresh from the anchors | 6 | 19 | 665 |
| a search, in the list that the gateway has just read | 1 | 2 | 12 |
| all rows as JSON, likewise | 1 | 7 | 90 |
| all rows as CSV, likewise | 1 | 5 | 90 |
| `draftmesh terminals` | 27 | 39 | 320 |
| with `--csv` | 21 | 28 | 217 |
| with `--json` | 22 | 33 | 225 |
| the page, from signing in to the first rows | 133 | 281 | 404 |
| a search on the page | 45 | 76 | 93 |

A gateway reuses a list for twenty times as long as it took to read, up to 10 s, so at 48,000 only the first row includes the reading. Forgetting 30,134 rows took 1.1 s.
A row has since grown by one byte.

## Wrong guesses
- A removed cell took its rows with it, as the same check showed. It now hands them over. That may happen twice, and to two cells, so its tokens are kept under its own number, and are not added to the taker's.
- The test of `examples/peer.py` waited for accepted draft tokens, and the list then showed that Python had supplied none. The anchor's own drafts had satisfied it. They are now off in that test.
- A lone peer's tokens were expected to equal the anchor's count of accepted drafts, and were 61 of 65. The first guess, that a reply's last pass is never scored, was wrong. Authors were looked up after the pass, in trees that had gone with their jobs, or that lacked the anchor's own extension of the path. A plan now carries each token's author.
- Simulated peers kept their names through churn for the run above, as restarted desktops would. That was undone, since the benchmark's churn is meant to bring strangers. So a local cluster slowly lists more missing terminals.
