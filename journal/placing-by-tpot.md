# Placing streams and peers by the TPOT that they can expect

[The rules](../docs/placement.md) are written up apart. Figures are milliseconds a token at p50 / p99, from `draftmesh bench` with
peers alone, on 8-core VMs. Some of those VMs were up to a tenth slower than others at times, so small differences mean little.
With no peers, `peak` takes 46.1 / 47.9.

## The problem
Placement used to even out the cost of passes and knew nothing of drafts. A separate rule moved idle peers between anchors. An
independent check found three consequences:

- With 2% of chats private, every anchor had a few. They waited for everyone else's drafts, and the p99 was worse than with no peers.
- An anchor that came back got no good peers from a poor pool. They were never idle, because teams took them all. And 24 unjudged
  peers of any speed counted as more drafting power than an anchor's whole share of the good ones.
- A library's first terminal helped a third of the chats.

## What was chosen
One estimate, of the TPOT of each anchor's slowest streams, now decides all three. It landed in `9977ad0`.

These are medians of three runs, with the pass scheduler as it was before the anchor had its own drafter.

| | before | after |
|---|---|---|
| `private`, 2% | 37.0 / 53, from the independent check | 35.2 / 39.1 |
| `private`, 10% | 37.2 / 55, from the same | 35.2 / 39.8 |
| `sparse` | 10.0 / 18.2 | 10.0 / 11.7 |
| `pilot` | | 11.4 / 15.0 |
| `peak` | 32.3 / 36.1 | 32.3 / 36.0 |
| `full-pool`, six pairs on the same VMs | 31.4 / 34.9 | 30.8 / 34.0 |
| `chat`, six pairs on the same VMs | 38.4 / 44.7 | 37.7 / 43.5 |
| `trace-peak` | 76.1 / 96.3 | 77.3 / 96.2 |
| `quiet` | 8.7 / 10.4 | 8.6 / 9.9 |
| `trace`, 5 a second | 10.5 / 15.6 | 10.3 / 15.9 |
| `trace`, 14 a second | 19.3 / 31.9 | 19.5 / 31.8 |
| `shared` | 40.7 / 46.5 | 40.7 / 46.3 |
| `far-peers` | 33.9 / 38.8 | 34.1 / 39.4 |
| `failover`, five runs | 37.3 / 44.6 | 37.2 / 44.9 |
| `peak` with no peers | 46.1 / 48.1 | 46.0 / 47.5 |

Placement gains nothing at `peak` or `trace-peak`, where the anchors were already alike.

## What was tried
Only the last of these designs was committed. Each row has two runs unless it says otherwise.

**What should the estimate aim at?** A stream's own TPOT would send every drafted stream to the anchor with the private ones, because
it is the emptiest. The mean of its own and the slowest stream's left private streams at 41.8 / 44.0 and the others at 32.8 / 37.3,
in a rehearsal. The slowest stream's alone works, if it allows for luck: drafted streams spread more widely than private ones. Taking
the unlucky stream's gain as 0.5 of the mean, where 0.7 was measured, raised the p99 from 41.3 to 42.2.

**Should the anchor with the private streams keep any peers?**

| private | it keeps a share for its other streams | **it gives up all its good peers** |
|---|---|---|
| 0.3% | 36.3 / 41.9 | 35.4 / 39.6 |
| 2% | 36.4 / 41.7 | 35.6 / 39.2 |
| 10% | 36.4 / 41.0 | 35.5 / 39.9 |
| 30%, one run | 40.6 / 47.5 | 39.9 / 46.8 |
| 50%, one run | 42.3 / 45.3 | 42.2 / 44.9 |
| 80%, one run | 47.1 / 48.7 | 47.1 / 48.6 |

Peers on that anchor lengthen its passes by as much as the scheduler allows, and the other two anchors need them more. Giving them
all up is also the simpler rule. The pass scheduler needed no change.

**Whose measurement should an anchor's speed-up come from?** At first each anchor's own decided, as soon as it had more than 16
streams. That is noisy when long prompts come and go, and the noise then outweighed the prefill that an anchor had waiting.

| `trace-peak` | TPOT | TTFT at p50, ms | TTFT at p90, ms |
|---|---|---|---|
| before this work | 74.5 / 93.8 | 310 | 600 |
| each anchor's own measurement | 75.8 / 94.3 | 349 | 751 |
| **the whole cluster's** | 74.8 / 91.4 | 321 | 648 |

The second row breaks the benchmark's rule on first tokens. One line is now fitted through all the anchors' measurements.

**How does a peer keep its standing when it moves?** Without a ticket, a moved peer is invisible while it waits for a probe behind
hundreds of slow ones, and the giver keeps giving. The old rule counted unjudged peers to prevent that, which let strangers keep good
peers away. With a ticket, only proven peers need count. The version without tickets was not built.

## Rules and constants
| | before | after |
|---|---|---|
| where a stream goes and moves | 2 rules: the cheapest passes; leave the fullest anchor | 3: the lowest estimate; leave for a lower one; private streams go to hosts |
| its constants | 4: `prefill_passes`, `imbalance`, `PREFILL_MEMORY_S`, `NEGLIGIBLE_COST` | 6: `prefill_passes`, `imbalance`, `MEMORY`, `UNLUCKY_SHARE`, `ASSUMED_STREAMS`, `GREATEST_GAIN` |
| where peers go | 6 rules: smoothed demand; unjudged peers count as middling; idle proven peers move; unproven ones move by number; a cap on moves; a crowded anchor redirects | 4: proven peers are shared evenly off the hosts; they carry tickets; a lone newcomer draws a stream; a crowded anchor redirects |
| their constants | 8: `SMOOTHING`, `STEADYING_STREAMS`, `DEAD_BAND`, `MIDDLING_POWER`, `MOST_UNJUDGED`, `CROWDED`, `FEW_PEERS`, `MOVES_AT_ONCE` | 3: `DEAD_BAND`, `PACE`, `CROWDED_BY` |
| in all | 8 rules, 12 constants | 7 rules, 9 constants |

The count leaves out admission, standbys and failover, which did not change. It also leaves out two new bounds: a ticket key lasts a
minute, and an anchor's pass cost has a default until it has been measured.

## Wrong guesses
- *That private streams would gather by themselves*, if each went to the best anchor. Once every anchor has a few, no single stream
  makes a difference, so the number of hosts is worked out for the whole cluster.
- *That good peers should go to the slowest anchor.* Streams leave a slow anchor until it is as fast as the rest, and then no peer
  has a reason to move. So an anchor's claim on peers does not depend on the streams that it has.
- *That a private stream should go to the fastest host.* An anchor that has just been made a host is still full of other streams,
  so it was never the fastest, and never got its first private stream. Only the hosts' private streams are now compared.
- *That one factor could calibrate the prediction.* It put the speed-up of an anchor with no peers at 0.6, which then got too few
  streams. A line has an intercept as well, and that turned out to be the gain from an anchor's own drafts.

## What is left
- One private chat costs everyone else about a tenth at the peak, with peers alone, since it makes a host of its anchor. That is
  the price of a low p99 for it, and any patron can cause it.
- When four chats in five are private, every anchor is a host, and the mesh is 2% slower than no peers.
- Anchors are taken to be equally fast.
