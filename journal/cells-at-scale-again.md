# Cells at scale, again

## What the first run's records show
[The first run](cells-at-scale.md) missed its targets for an anchor's traffic and for the speed-up at p99. We suspected that streams or peers were spread unevenly over the cells. They were not. With no peers every anchor had 122 to 140 streams,
and all twenty leaders sent 27.4 to 29.4 Mbit/s. The one cell that they were compared with had its leader on a slow machine, which used 3.3 of its four cores where theirs used 2.3 to 2.9.
One small unevenness was real: the first anchor of each site sent all of that site's backups. That is mended.

## What only more machines can answer
Sixty sleeping anchors already overload one machine, so that it cannot tell a slow lease from a slow host. The questions are:

- Do 30 and 120 anchors keep 95% of the speed-up of three on the same machines? One cluster of three gave 1.20 and 1.35, so this needs several side by side. The comparison of traffic likewise needs more than one lone cell.
- What do sites add to a first token at the peak, [with fewer round trips](nearest-site.md)?
- With limits on every key and on the join token, do quotas hold in sum, and is anything within its limit refused?
- Do the usage totals of twenty cells equal what clients received? How long do they and a list of 48,000 terminals take?
- Is any reply lost when a site is cut off, now that gateways prefer their own site?

## The run
Nine services ran side by side on 256 virtual machines, at `ba307806`, laid out as before. Each ran once with no peers, and once with them. The four small clusters and the one with a directory had their gateway, peers and clients on one machine.
Thirty anchors had three gateways. Each key's limit was about a quarter above its use, and so was the join token's. No reply differed, broke or was refused.

| service | p99 with no peers, ms | with peers | speed-up at p99 | at p50 | median TTFT with no peers, ms | with peers |
|---|---|---|---|---|---|---|
| 3 on one site | 47.7 | 32.9 | 1.45 | 1.50 | 100 | 144 |
| another | 47.6 | 33.1 | 1.44 | 1.52 | 102 | 141 |
| another | 47.5 | 33.0 | 1.44 | 1.51 | 99 | 144 |
| another | 47.4 | 33.4 | 1.42 | 1.51 | 102 | 144 |
| another, with a directory | 52.6 | 32.1 | 1.64 | 1.58 | 148 | 142 |
| 6 on three sites | 47.7 | 33.3 | 1.43 | 1.51 | 169 | 214 |
| another | 54.7 | 33.0 | 1.66 | 1.52 | 183 | 214 |
| 30 | 49.7 | 35.8 | 1.39 | 1.48 | 218 | 318 |
| 120 | 51.2 | 47.0 | 1.09 | 1.15 | 245 | 251 |

The last row pools nine of ten machines of clients. The tenth's files could not be fetched, and they had the anchors' counters, so the benchmark's audit of costs is missing for that row. What it printed agrees with the others.

**Thirty anchors keep 96.5% of the speed-up, and 120 keep only 76%.** A slow run with no peers flatters a ratio, as the two above 1.6 show. With peers, thirty anchors' p99 is 8% longer than three's.

The miss at 120 is not a tail, and it is worse than the first run's. The median was slow too, for both models, and it fell only from 42 to 38 ms during the run. The anchors spent as much of their time in passes as those of smaller services.
So fewer drafts were accepted, or passes were longer, and we could not tell why. The peers had idled for seven minutes, as in every service here. Meanwhile they drifted from between 371 and 423 for each anchor to between 261 and 450.
About 1,300 attempts to join also got no answer once the load began. The next run should sample the peers' states and the accepted tokens.

**A cell across sites adds 69 to 82 ms** to a first token, where it added 110. With the directory across them too, 30 anchors add 117 and 120 add 145 with no peers, so that target is still missed. The count of round trips predicts about 100.
The two runs with a directory on one site disagree. Two of its anchors' machines used far more processor time than usual during the slow one.

| the busiest anchor | one lone cell | the other | 120 anchors |
|---|---|---|---|
| cores, no peers | 0.65 | 0.69 | 0.85 |
| Mbit/s in | 8.3 | 7.7 | 8.9 |
| Mbit/s out | 28.2 | 26.8 | 28.8 |
| cores, with peers | 0.88 | 0.96 | 1.10 |
| Mbit/s in | 15.6 | 15.9 | 17.6 |
| Mbit/s out | 26.3 | 26.2 | 31.1 |

Traffic is within 1.2 times a lone cell's. Processor time is 1.15 to 1.31 times, which mostly is not.

## Quotas
`scripts/check-quotas` ran for 35 s at 120 anchors, beside 16,000 other clients, none of whose 68,271 requests was refused. Those replies were not compared with the oracle's.

| limit | as many clients: replies | refused | median wait to be admitted, ms | twice as many: most at once | longest wait, ms |
|---|---|---|---|---|---|
| 1 | 6 | 0 | 135 | 1 | 1,127 |
| 2 | 12 | 0 | 431 | 2 | 1,319 |
| 8 | 51 | 0 | 136 | 8 | 2,260 |
| 32 | 196 | 0 | 403 | 32 | 4,333 |
| 128 | 798 | 0 | 481 | 128 | 4,157 |

All 1,637 refusals of the oversubscribed keys gave the limit as their reason.

## Not answered
The machines had to be given back before a site could be cut off under load. `usage` and `terminals` refused to send the operator's key to another machine without TLS, which a rehearsal on loopback addresses had not shown.
So neither was timed or checked at this size.

## What the manual said of this run
These figures stood in the manual until [the run of a state's size](a-state.md) replaced them.

These are single runs of `draftmesh bench cells --cluster` at ba307806, on virtual machines of uneven speed. Each anchor had four cores and 400 simulated peers, and drafted nothing itself. A cell had six anchors on three sites, 20 ms apart.
One key sent 40% of the requests, and one site took 60%. None of the 216,101 replies at 120 anchors differed, broke or was refused.

| anchors | streams | TPOT at p99 with no peers, ms | speed-up at p99 | TTFT at p50 with no peers, ms | with peers |
|---|---|---|---|---|---|
| 3 on one site, the mean of four clusters | 400 | 47.5 | 1.44 | 100 | 143 |
| one cell, with no directory | 800 | 47.7 | 1.43 | 169 | 214 |
| another such cell | 800 | 54.7 | 1.66 | 183 | 214 |
| 30 | 4,000 | 49.7 | 1.39 | 218 | 318 |
| 120 | 16,000 | 51.2 | 1.09 | 245 | 251 |

The busiest anchor of the 120 used 220 MB. The busiest gateway held 1,900 replies with 2.0 cores, 200 MB and 125 Mbit/s.
