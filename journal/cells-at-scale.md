# Cells at scale

## What only more machines can answer
One machine of 32 cores holds about 30 sleeping anchors with their clients and peers. It leaves these questions open:

- Does a cell's work stay the same in a service of twenty? Every gateway links to every anchor, and the directory asks each for its peers, so some costs grow with the whole.
- Do fifteen gateways, which each see only their own requests, keep twenty cells evenly loaded? The p99 belongs to the busiest.
- When a site is lost at the peak, twenty ledgers and the directory hold elections at once, and 16,000 peers vanish. Is any reply lost, and how long is the longest pause?

Thirty anchors with their 12,000 peers used up those 32 cores, so that size needs more machines too. A first run on 22 machines only rehearses the commands for that.

## The runs
Four services ran side by side on 235 virtual machines, at `cc79c3c6`. Each anchor had four cores, and spun through the reference cost. All peers were simulated, 400 for each anchor.
The machines' network is a tunnel that uses their own cores, and their processors can differ by a factor of two.

| anchors | cells | sites, 20 ms apart | gateways | streams | peers |
|---|---|---|---|---|---|
| 3 | one, with no directory | 1 | 1 | 400 | 1,200 |
| 6 | one, with no directory | 3 | 3 | 800 | 2,400 |
| 30 | five of six, one of them with a second model | 3 | 6 | 4,000 | 12,000 |
| 120 | twenty of six, five of them with a second model | 3 | 15 | 16,000 | 48,000 |

The load was `bench cells --cluster`, in which one key sends 40% and one site takes 60%. No key had a limit, so no lease was needed. Each service ran once with no peers, and then twice with them.
At 120 anchors that made 333,409 replies and 113 million tokens. In no run did one differ from the oracle's, break, or get refused. All 48,000 peers had joined within about ten seconds.

## The speed-up at p99: 95% was not shown
| anchors | p99 with no peers, ms | with peers, first run | second run | speed-up, first run | second run | at p50, first run |
|---|---|---|---|---|---|---|
| 3 | 47.9 | 39.8 | 35.4 | 1.20 | 1.35 | 1.44 |
| 6 | 51.2 | 39.1 | 40.2 | 1.31 | 1.27 | 1.43 |
| 30 | 49.0 | 39.1 | 39.8 | 1.26 | 1.23 | 1.42 |
| 120 | 49.0 | 38.7 | 41.3 | 1.27 | 1.19 | 1.38 |

The means of the two runs give 97% at 30 anchors and 96% at 120. But that leans on the poor first run of the three. Three sleeping anchors on one quiet machine gained 1.40 in each of three seeds,
and 1.40 under a directory too. Against that, **30 anchors keep 89% and 120 keep 88%**. Against the better run on these machines they keep 92% and 91%.

The p99 with peers is already 39 to 40 ms in one cell across sites, so little is lost by having many cells. The likely cause is the slowest machines. The median anchor spent 94% of its time in passes, and
the worst of the 120 spent 81% in the first run and 75% in the second. We did not record which anchors ran the slowest streams, so that is not proved. In the second run some replies also paused for up to 1.2 s, with no eviction or election.

## One anchor's work
Each figure is for the busiest anchor. Cores leave out the model's thread. Copies of the stand-in's KV cache are far smaller than a real model's.

| arm | measure | one cell alone | 120 anchors | ratio |
|---|---|---|---|---|
| peers, first run | cores | 1.10 | 1.10 | 1.00 |
| peers, first run | Mbit/s in | 17.7 | 19.3 | 1.09 |
| peers, first run | Mbit/s out | 26.1 | 29.6 | 1.13 |
| no peers | cores | 0.81 | 0.93 | 1.15 |
| no peers | Mbit/s in | 7.2 | 9.0 | 1.25 |
| no peers | Mbit/s out | 24.4 | 29.4 | 1.21 |

So the target of 1.2 is met with peers, and just missed for traffic without them. That compares the busiest of 120 with the busiest of 6. The medians differ by 1.16 times at most.

The directory's leader used 0.24 of a core and sent 6 Mbit/s at 30 anchors, and 0.52 and 23 Mbit/s at 120, with no idempotency keys. In a straight line that is 1.1 cores at 300 anchors, and 3.3 at 1,000.

## The first token
These are medians, in milliseconds. The quiet ones are from one machine, with `bench quiet --arm no-peers --max-reply 16`, and with relays between the sites.

| service | quiet, 3 anchors | quiet, 3 cells | the peak, with no peers |
|---|---|---|---|
| one site, no directory | 60 | | 111 |
| one site, with a directory | 59 | 76 | |
| the same, with idempotency keys | 61 | | |
| each cell on one of three sites | | 137 | |
| across three sites, no directory | 152 | | 221 |
| across three sites, with a directory | 206 | 210 | 250 |

On one site the directory adds about 1 ms, where 10 are allowed. A cell across sites adds 92 ms when quiet and 110 at the peak, where 100 are allowed.
**With the directory across those sites too, the sum is 134 to 147 ms.** A gateway asks the directory first and the cell after it, so their round trips add up.

## Losses
**A site, at 120 anchors.** `chaos load` ran 16,000 clients for 90 s. After 40 s the site that took 60% of the requests was cut off for 30 s, with its 40 anchors, five gateways, 16,000 peers and one node of the directory.
`chaos check` found no violation in 101,847 streams, 167,645 resumes and 28.9 million tokens. So no accepted reply was lost. The longest pause of a client whose gateway was well was **4.5 s**, against 3.4 s in one cell alone.
A stock client of a gateway that was cut off waited until the network healed, and TCP had noticed.

The rehearsal gave its busiest gateway two cores for 960 streams. With the tunnel it used 1.7 of them, and its clients paused for up to 3.4 s with no fault. The other gateways' did not. The full run gave each gateway six cores.

The rest ran on one machine, all at once, under `bench failover`, with the fault in force for 20 s.

| what was lost | longest gap of its own replies | of the others | refused |
|---|---|---|---|
| one of four cells | 22.7 s | 0.35 s | 13 of 9,883 |
| the directory of two cells | | 0.34 s | none |
| a site, from a cell of nine | 4.0 s | 1.2 s | none |

The other cells did not pause, but they took over the lost cell's new requests, and no reply broke. Five minutes without the directory were run only [in the simulation](checking-cells.md).

## What breaks first at 300 and at 1,000
This is arithmetic from the figures above and those in [directory.md](directory.md), for cells of six and a gateway for every eight anchors. It supposes that every request has an `Idempotency-Key`, and that one in ten begins a private chat.

| | 120 | 300 | 1,000 | the limit |
|---|---|---|---|---|
| requests a second | 1,400 | 3,500 | 11,700 | |
| private chats in four hours of that, millions | 2.0 | 5.0 | 17 | 2.1, in a quarter of the largest `--storage-mib` |
| claims, millions | 3.8 | 9.5 | 32 | 13, of which one key or all patrons may have half |
| claims to release in a second | 1,400 | 3,500 | 11,700 | the sweep looks at 16,000, most of which are still in use |
| cores of the directory's leader | 0.5 | 1.1 | 3.3 | most of its work is in one task |
| gateways' links to each anchor | 15 | 38 | 125 | 39 cost an anchor 0.08 of a core |

**The directory's records go first.** Private chats last a day, so they are at the limit even at 120 anchors if a tenth of requests begin one. New private chats are then refused. At 300, patrons alone would also reach their share of the claims,
and the leader needs more than the one core that its task can use. A higher ceiling on storage, a smaller record of a chat, and a task for each cell would carry the service to about 300.

At 1,000 a sweep takes over half an hour, and a snapshot 4 s. Claims and chats would have to be sharded over several ledgers by their ids, and a gateway would have to link to only a few anchors of each cell.
A cell's own ledger does not grow with the service at all.
