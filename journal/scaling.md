# Scaling to 30 anchors

We kept one Raft group, with five voters and a full replica on every anchor, and grew the cluster to find out which
limit it would reach first.

Figures are from 44 VMs: 30 anchors of 4 cores spinning through the reference cost, three gateways and one load generator
of 8, and ten of 6 for the peers, which were all simulated. Half the peers were a real 20 ms away, on top of their class's
own delay. Keys and system prompts follow Zipf's law, and one gateway took two thirds of the requests. The VMs' network is
a tunnel that uses their own cores, and their processors can differ by a factor of two. Each figure is one run.

## Three, ten and thirty
`bench full-pool --anchors N --cluster ..`, seed 1. No output differed and nothing was refused in any run.

| anchors, streams, peers | p99 with no peers | p99, mesh | speed-up at p99, p50 | tokens a second an anchor |
|---|---|---|---|---|
| 3, 400, 2,400 | 48.9 ms | 36.0 | 1.36, 1.51 | 4,404 |
| 10, 1,334, 8,000 | 48.0 | 43.8 | **1.10**, 1.51 | 4,278 |
| 30, 4,000, 24,000 | 48.6 | 35.8 | 1.36, 1.53 | 4,428 |
| 3, a later build | | 33.3 | 1.47, 1.55 | 4,516 |
| 10, a later build | | 34.4 | 1.40, 1.55 | 4,473 |
| 30, a later build | | 35.9 | 1.35, 1.54 | 4,456 |

With no peers every size made 2,920 tokens a second an anchor. The first ten-anchor run missed, and does not count (first
token at p99, 2.2 s): three healthy anchors were evicted in it, as was one of the three beside it. Nothing was changed to cure
that. A UDP pulse between neighbouring VMs, added afterwards, showed gaps of 0.3 to 1.5 s with no stall of either machine,
one of them at the very moment of an eviction. So we blame the network, without proof for that run. Two were evicted in the later 30-anchor run. It shows what a
lease of 400 ms costs on such a network: never a token, but a tail.

| at 30 anchors, mesh | cores beside the model | memory | Mbit/s in, out |
|---|---|---|---|
| the ledger's leader | 0.9 | 345 MB | 32, 455 |
| another anchor | 0.4 to 0.8 | 310 to 340 MB | 26 to 32, 4 to 5 |
| the gateway with 2,700 streams | 1.2 | 161 MB | 32, 215 |
| one with 670 | 0.2 | 54 MB | 8, 53 |
| 2,400 simulated peers, near and far | 2.4 and 1.1 | 200 MB | 11, 61 and 6, 34 |

On one VM of 6 cores: 600 real `draftmesh peer` processes, all given one address, settled 199, 203 and 198 to an anchor
at 15 MB each, and `peak` ran at 39.8 ms at p50 and 45.9 at p99. On another, 12 sleeping anchors with 1,600 streams and 2,400
simulated peers gained 1.30 and 1.23; that run does not count, since its median first token was 78 ms later, not 75.

## The bottlenecks, in turn
**Seen by reading, and changed before measuring,** so with no figure for what they would have cost. Each anchor looked through
every running stream at every commit; it now has its own list. The leader sent each learner a message for each entry; it now
pauses 0.3 ms for every replica. Every anchor gave spare peers to the poorest; each now compares itself with two at random.

**The one address was a sieve.** It passed good peers on and kept the useless, whom no one asks for: 2,200 peers against a mean
of 800, and twice the inward traffic. An anchor with far more peers than the mean now passes its worst ones on, and the
fullest then ended with 1,200.

**The one address is also a queue.** 24,000 peers that dialled it at once were nearly all placed in 27 s, but their handshakes took all of
that anchor's cores, and it lost the leadership and was evicted seven times. *A wrong fix:* accepting 500 a second rather than
2,000. No one was evicted, and only 2,000 peers ever got in: a backlog of 4,096 then takes 8 s, and a peer gives up after 4.
It was taken back. A later run with one address had all in within 40 s and no eviction, for no reason that we know. With five addresses, all were in within 10 s and no one was evicted.

Each handshake was a task of its own, so up to 2,048 of them could be queued ahead of a heartbeat. They now share one task. The fault was reproduced by
confining each of three anchors to fewer cores, under `peak`'s clients, while 24,000 peers dialled the leader for 50 s. Each row is one run.

| cores for an anchor, model included | build | elections | evictions | peers joined at the end, of room for 12,288 |
|---|---|---|---|---|
| 1 | before | 1 | 2 | 10,800 |
| 1 | after | 0 | 0 | 2,300 |
| 2 | before | 0 | 0 | 10,500 |
| 2 | after | 0 | 0 | 10,600 |

So an anchor that is short of CPU now turns peers away instead of losing its place. A large pool still joins sooner if it is given several addresses.

**The leader's outward traffic** grows with the square of the cluster, since every entry goes to every anchor. Of the 26 bytes
of a usual append, 19 are the stream's id. Neither a shorter name nor relaying through voters was built: see
[capacity.md](../docs/capacity.md).

## Ceilings, at the free cost
With 3,000 clients the ledger committed 1.1 million tokens, 2,900 new streams and 2,700 beats a second, at 10 ms a commit. That is
eight times the 30-anchor load in tokens and streams, and six in beats. It is not the ceiling: the load generator was full, and the
leader used 1.2 cores and sent 1.1 Gbit/s. Free passes put a whole reply in few appends, so the figure flatters it in bytes; three
times the real load would send 1.4 Gbit/s, which was not run. One group was kept.

At 500,000 ended streams, the most that are kept, an anchor held 1.1 to 1.2 GB. A voter wiped then, under that load, served again
after 6.6 s, with no election.

One gateway delivered 800,000 tokens a second on 1.6 cores. The network gave out first: it sent 2.9 Gbit/s, of which 1.8 arrived.
In both such runs a few replies (2 of 40,000, 13 of 25,000) took over 40 s. We suspect TCP backing off after those losses, since on
loopback no reply of 19,183 paused for over 0.5 s, and all were right; but the cause was not found.
The outputs of these runs on VMs were not compared with the oracle's.

## Faults at 30 anchors
`chaos load` with 4,000 clients, then `chaos check`: 45,120 streams, 73,294 resumes, 12.4 million tokens, no violation.

| longest pause, ms | streams that did not move | that moved |
|---|---|---|
| the leader killed | 636 | 1,054 |
| the leader, another voter and a learner killed together | 675 | 1,639 |
| half the peers killed | 794 | |
| the leader removed, and joined again empty (it served after 1.3 s) | 264 | 265 |

The dead anchors' peers had all joined others within 3 s, and passed their auditions within 5.

That was the second run. The first had the same faults and no wrong, lost or repeated token, but broke two timed rules through
faults of the rig: the load generator ran out of ports, and the removed anchor, not brought back, was expected to get streams.

A slip in a script once killed 19 anchors and then the other 11, twice over. No token was wrong, but 1,624 resumes were refused with
429, which the checker counts as lost. That build lacked the fix in [bugs.md](bugs.md) for an anchor with a full queue of
requests. The same kills on a build with the fix gave no violation. Some streams stood still for 73 s, over 20 s of it after the
last anchor was started.

## Nearness
A crowded anchor names those that need peers, and a peer with more than three to choose from takes the first of three to answer.
All the anchors here were at one site, so what that gains is not measured. A peer that is sent to a named anchor has no choice.
