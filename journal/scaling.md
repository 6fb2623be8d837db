# Scaling to 30 anchors

We kept one Raft group, with five voters and a full replica on every anchor, and grew the cluster to find out which
limit it would reach first. The first runs were of version 0.1. [Those of 0.2](#version-02-with-mirrored-caches) follow,
and [the latest](#keeping-the-loads-up-to-date) are at the end.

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
In both such runs a few replies (2 of 40,000, 13 of 25,000) took over 40 s. We suspected TCP backing off after those losses, since on
loopback no reply of 19,183 paused for over 0.5 s, and all were right. [A later run](#the-replies-that-took-40-s) bore that out.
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

## Version 0.2, with mirrored caches
The aim was a p99 speed-up at 30 anchors of at least 95% of that at 3. **It was missed: the figure was 86%**, and is [90% now](#keeping-the-loads-up-to-date).

The 30 anchors had a VM each, of 4 cores for the five voters and 3 for the rest, and spun through the reference cost. Three gateways shared
the requests evenly, and ten VMs of 5 cores ran the peers, with no delay beyond their classes' own. The 3 anchors had VMs of 4 cores. Each
run was `bench full-pool --cluster` on a fresh cluster. In all of the runs below, no output differed and nothing was refused.

| anchors | commit | arm | seed | TPOT at p50, ms | TPOT at p99, ms | speed-up at p99 | TTFT at p50, ms | time in passes |
|---|---|---|---|---|---|---|---|---|
| 3 | `e63516a` | no peers | 1 | 46.0 | 47.6 | | 98 | 98% |
| 3 | `e63516a` | mesh | 1 | 30.1 | 33.5 | 1.42 | 147 | 96% |
| 3 | `e63516a` | mesh | 2 | 29.9 | 33.6 | 1.42 | 146 | 96% |
| 3 | `e63516a` | mesh | 3 | 29.8 | 33.3 | 1.43 | 144 | 96% |
| 30 | `e63516a` | no peers | 1 | 46.7 | 51.1 | | 227 | 94% |
| 30 | `e63516a` | mesh | 1 | 33.6 | 41.6 | **1.23** | 372 | 87% |
| 3 | the attempt | mesh | 1 | 30.2 | 33.7 | 1.41 | 148 | 96% |
| 30 | the attempt | mesh | 1 | 33.0 | 40.1 | **1.27** | 358 | 87% |
| 30 | the attempt | mesh | 2 | 33.0 | 42.1 | **1.21** | 362 | 87% |
| 3, ten clusters at once | the attempt | mesh | 3 | 30.2 to 31.6 | 33.7 to 36.3 | | 151 to 182 | 93% |

The build called `e63516a` also had a change of 15 lines that was not kept: it valued a peer less until the peer had delivered a token to its stream.

The no-peer arm ran only once at each size, and every speed-up is against that run. The runs at 30 do not count by the benchmark's rule, since
their first tokens came more than 75 ms later than with no peers. One healthy anchor was evicted in the run that gave 40.1.

**Copies do not grow with the cluster.** In the mesh arm the busiest anchor sent 8.0 Gbit/s at 3 anchors, and 7.6 to 7.8 at 30. The most that
any received was 8.3 at 3 and 8.4 at 30. The leader sent 425 to 440 Mbit/s of other traffic. It kept up with placing the streams, and there
was no election in any run.

### Why 30 anchors are slower
The model stands idle between passes for 13% of the time, against 4% at three anchors. A commit takes about 65 ms, against 6.

**The machines explain only a little of that.** They were about 80% busy, and roughly a third of that was outside the anchor's process,
much of it the network's tunnel. So in place of a third seed we ran ten separate clusters of three on those same VMs, all at once: the
table's last row. Their median p99 was 35.0 ms, and a commit took 11 ms. So about 1.5 ms of the 8 is due to the machines alone, and the rest
comes with the size of the cluster. How much of it would go away with more cores is not known.

**One cost that grows was found.** To add up the cluster's load, an anchor looks at every running stream, with the ledger's state locked.
Timers in a separate run showed that this usually takes 5 to 10 ms at 4,000 streams, waiting for a core included. Every anchor does it 20 times
a second to see whether the cluster is full, 10 times in the pass loop to share out peers, and once for each request that it takes in.

**The attempt did not help.** It took that work out of the pass loop, and did the rest twice a second at 4,000 streams. It is `fe763c2`,
and was measured on top of `6b6c04e`. It saved about 0.05 of a core and 0.6 ms at p50, and nothing that could be seen at p99, so it was taken
back. The same timers showed that the idle time is spread over all the steps between two passes, and that recording a pass's tokens is the
largest, at about 4 ms. The attempt left alone the sums for each request, and those in each of the leader's rounds of planning.

The sums that it left alone turned out to matter: see [below](#keeping-the-loads-up-to-date).

### 24,000 peers at one address
All the peers dialled the leader of the 30 at once, for 50 s. By mistake the cluster had two load generators on it, and so ran 8,000 streams
and not 4,000. The build was `6b6c04e` with the timers, and with the sharing of peers out of the pass loop.

There was no election and no eviction. The leader stopped serving once, for 0.1 s, and one other anchor did for 0.2 s. But only 6,600 peers
joined, and the number had stopped rising after 30 s. The rest gave up while they were still in the queue of connections, as
[a later check](#why-peers-stopped-joining) showed.

### The replies that took 40 s
They are caused by TCP's retransmission timeout, which doubles after each loss on a full link. To tell that from a shortage of CPU, 3,000
clients read replies of 380 tokens through one gateway, from three anchors at the free cost. The clients timed the bytes, and did not check the text.

| what was short | replies begun | longest pause | replies that paused for over 40 s |
|---|---|---|---|
| nothing | 27,985 | 2.1 s | 0 |
| the gateway's CPU: about half a core | 13,387 | 5.7 s | 0 |
| the clients' link: 200 Mbit/s, of 465 wanted | 14,719 | 70 s, the whole run | 1,495 |

During the last run, `ss` on the gateway showed connections with data unacknowledged that had backed off as many as eight times, to a timeout of
65 s. The gateway had written their tokens, and its kernel was waiting to send them again. With too little CPU the gateway instead refused
3,772 requests with 503, and its slowest reply took 18 s. That run lasted only about 35 s, so its longest pause is the figure to go by.

Nothing was changed: the cure is a link that is not full. Setting `net.ipv4.tcp_rto_max_ms` to a second made no difference in one run, but it
was set after the gateway had opened its socket, and may not have applied.

## Keeping the loads up to date
**The aim of 95% is still missed: the p99 speed-up at 30 anchors is now 90% of that at 3, in one run.** At p50 it is 97%.

### The cause, and the change
Every request, every round of the leader's planning and every reading of the cluster's load added up all the running streams, with the
state locked. No entry can be applied meanwhile, and the leader answers a proposal only once it has applied it. So on the leader these sums
delayed every commit, and on every anchor they held up the pass loop, which takes the same lock.

The state now keeps totals for each anchor and each account as it applies entries (`ledger/src/state/running.rs`), and a round starts from a
copy of those. The totals are not in snapshots, so a policy can ask for other ones without a new version of the ledger. Policies that looked at
every stream first ask the totals whether any anchor needs it. Only the search for abandoned streams still reads them all.

This is one run of each build, with 30 sleeping anchors, three gateways and 4,000 clients together on one overloaded VM of 8 cores. There were
no peers, and passes took twice the reference cost. The cores are from a profile, and are for the average anchor.

| | before | after (`49bfcfd`) |
|---|---|---|
| a commit on the leader, ms | 74 | 24 |
| a commit on another anchor, ms | 96 to 105 | 36 to 45 |
| time in passes | 88 to 93% | 94 to 96% |
| cores for reading the load and planning | 0.038 | 0.007 |
| cores for the pass loop's maintenance | 0.019 | 0.005 |
| cores for applying entries | 0.025 | 0.041 |

Applying costs more, partly for the totals, and partly because quicker commits make more and smaller entries.

### Three against thirty, again
Each anchor had a VM of its own, of 2 cores, or 3 for the five voters of the 30. **The anchors slept through their passes**, where the earlier
runs had one more core to spin on. Three gateways and ten VMs of peers were as before, but smaller. The build was `dc15171` with the changes
up to `30b9839`. Each size ran its arms one after another on one cluster, so each run has a seed of its own. The runs at 30 measured 2,000
streams, and those at 3 measured 1,000. No output differed, nothing was refused, and there was no eviction or election.

| anchors | arm | seed | TPOT at p50, ms | TPOT at p99, ms | speed-up at p99 | TTFT at p50, ms | time in passes | a commit, ms |
|---|---|---|---|---|---|---|---|---|
| 3 | no peers | 1 | 46.0 | 47.5 | | 97 | 98% | 4 |
| 3 | mesh | 2 | 29.9 | 33.4 | 1.42 | 144 | 97% | 6 |
| 3 | mesh | 3 | 29.7 | 33.3 | 1.42 | 143 | 97% | |
| 30 | no peers | 1 | 46.5 | 48.9 | | 129 | 97% | 18 |
| 30 | mesh | 2 | 31.1 | 38.0 | **1.29** | 224 | 93% | 32 |

There was time for only one run of the mesh at 30: a second was stopped during its warm-up. The earlier runs at 30 varied by 2 ms at p99, so
this one is not precise. It does not count by the benchmark's rule either, since its first tokens came 95 ms later than with no peers, and 75
are allowed. Copies still do not grow with the cluster: the anchors sent 7.0 to 7.9 Gbit/s at 30, and 7.8 to 8.1 at 3.

### What is left
**The p99 seems to belong to the three slowest machines.** Most anchors spent 91 to 96% of their time in passes, and made 2.2 to 2.4 tokens
a pass for each stream. The leader and two others spent 89 to 90%, and made 2.1 to 2.2. That makes them about 15% slower than the best. Those three
VMs were 76% busy, where the rest were 48 to 65%, and their hosts took a tenth of a core from each. About half of an anchor's processor
time was outside its process. We did not record which anchors ran the slowest streams.

Placement cannot see this. It gives every anchor the median of the measured speeds, and those are of passes alone, so the three kept their
full share of streams and none was moved. The next thing to try is for each anchor to report the time between its passes, and for the
[estimate of TPOT](../crates/ledger/src/placement/tpot_estimate.rs) to include it.

Every anchor still applies every token and writes every entry to its disk. That takes about 0.2 of a core more at 30 anchors than at 3. The pass
loop also still takes the state's lock, when its streams change and during its maintenance. We left that, since the lock is now held briefly.

### Why peers stopped joining
It was the anchor, and not the generator. A peer gives up after 4 s, and the queue of connections held 4,096. Once an anchor takes in fewer than
about 1,000 a second, every connection that it reaches has been abandoned. It then spends all its time on handshakes that no one finishes, while
the peers dial again and keep the queue full.

To reproduce that, 24,000 peers dialled one of three anchors, which was stopped for part of every 30 ms. The machine was busy with other work, so
only large differences mean anything. Each figure is one run, and counts the peers that had joined after 30 s, of room for 12,288.

| the anchor ran for | a queue of 4,096 | of 1,024 | of 256 | of 4,096, newest handshake first |
|---|---|---|---|---|
| 15% of the time | 950, and 1,800 | 2,600 | 1,300 | 3,000 |
| 25% | 2,400 | 7,800, and 4,500 | | 3,800, and 3,000 |
| 50% | 1,500 | 7,900 | | 10,100 |

At 15% and 25%, no one got through the queue of 4,096 after the first 15 s. With the others the number was still rising at the end.
Beginning the newest handshake first (`4f7dc32`) did about as well as the shorter queue and took 80 lines more, so an anchor's queue is now 1,024.
The same failure returns if an anchor can take in fewer than about 250 connections a second. None of this was run again on 30 VMs.
