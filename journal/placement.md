# Placement: the leader decides, and the log holds the decision

Unless they say otherwise, figures are from `crates/lab/examples/placement.rs`, which is kept at commit 9f69e83. It ran
whole anchors and a gateway under the benchmark's load, in simulated time, with no peers, at `9a3c6ee` or shortly
before. Only passes and copies take time there, and a message takes up to 1 ms. Each figure is one run. [The
rules](../docs/placement.md) are described in the documentation.

## Why applying an entry no longer decides anything
In 0.1 every replica worked out owners and epochs inside `apply`. An independent check rolled a loaded cluster between
two builds whose rules differed, and the replicas disagreed about epochs: one took an append that another refused.
We reproduced it by giving 0.1 a second tie-break, and rolling three anchors under 80 streams. They never all finished.
That test (`anchor/tests/gateways/upgrade.rs`) now passes with two policies that differ far more.

| how a request gets to the leader's policy | for | against |
|---|---|---|
| the anchor that received it decides, and `apply` checks the room | one commit | the check is a rule in `apply` again; a burst sees one state, and lands on one anchor |
| it is forwarded, and the leader proposes it with its owner | one commit | a new call in `replication`; the leader must track its decisions in flight |
| **it is logged as pending, and the leader logs a decision** | one loop, one round in flight, a pure function of the state | a second commit before the first token; a few refused prompts reach the disks |

Only the last was built. Its cost is one more commit, which [ledger.md](ledger.md) measured at 3.5 to 8 ms on a busy machine. Floods stay off the disks because
each anchor first asks its own planner, and a refusal changes no state. A decision names its premise (an epoch, a count
of heartbeats), so one that is overtaken or repeated does nothing.

A round that only admits takes 26 µs with 3 anchors and 400 streams, and 0.29 ms with 30 and 4,000. At first every round also
balanced and expired, which took 1.1 ms at 30 anchors, up to 400 times a second, with the state locked. That is now done every 25 ms at most.

## A fixed standby, or one chosen by load
Both were built in `442e704`. The longest gap that any client saw when a follower was killed at `peak`:

| | seed 1 | seed 2 |
|---|---|---|
| the anchor with the next id | 769 ms | 720 ms |
| **by load** | **542 ms** | **395 ms** |

With a fixed standby one anchor imports everything, and then runs two thirds of all streams. It needs only one link
for each anchor, but the traffic is the same either way. They were not compared at more than three anchors.

## Noticing a death
A killed leader is now replaced, and its streams given out, 66 ms after the kill, because its port refuses connections.
What remains of the gap is importing.

| the longest gap at `peak` | |
|---|---|
| the leader killed | 511 ms |
| the same with the trace's lengths, at 200 clients | 682 ms |
| the leader falls silent | 908 ms |
| SIGTERM to the leader; to a follower. It exits after 0.9 s | 236 ms; 266 ms |
| three kills in turn, each restarted after 0.3 s | **5.6 s; 6.0 s** |

**Three kills in turn missed 5 s,** until [the copies outlived the process](crashes-in-turn.md). All three caches and all copies are gone within a second, and the link carries
24,000 tokens in that time. Some 220,000 must then be prefilled by three anchors at 14,000 a second each. Evening their
backlogs to within 0.25 s instead of 1 s gave 6.0 and 5.6, so it was left alone.

Silence cannot be told from a stall. The lease therefore grows once a network has stalled twice. With one anchor stalled
for 0.3 to 1.5 s every 5 s, 3 of 16 stalls ended in an eviction; about nine in ten are longer than the base lease.
*The first version was wrong:* it let the lease grow whatever the load, and the simulation found a quiet cluster that took 1.9 s
over a dead anchor because of earlier stalls. Now the leader waits no longer than a wrong eviction would cost. So at the peak,
and only within two minutes of two stalls, a silent death can take about 2 s.

## Placing by fresh prefill
With 600 peers at `peak`, on two seeds, the weight given to prefill moves TTFT, and hardly moves TPOT:

| prefill is spread over | TPOT at p99, ms | TTFT at p90, ms |
|---|---|---|
| 8 passes | 35.7, 35.6 | 180, 172 |
| **32** | 35.8, 35.2 | 182, 186 |
| 128 | 35.7, 35.3 | 198, 198 |
| for ever: streams and context alone | 36.0, 35.2 | 233, 228 |

## Callers
0.1 counted a patron's requests in the gateway, so streams that were hung up on did not count, and it counted no prefill at
all. Now the ledger counts streams, room and prefill for each key and each address. These are real processes with sleeping
passes on a very busy machine, at `quiet` with no peers, 200 streams each. No other caller was refused.

| the others, in ms, p50 / p99 | TTFT | TPOT |
|---|---|---|
| no attack | 127 / 391 | 26.6 / 29.6 |
| a key sends 8,000-token prompts on 64 connections | 235 / 684 | 42.0 / 49.8 |
| a patron does | 201 / 507 | 32.1 / 37.6 |
| a patron hangs up on 20 requests a second | 151 / 371 | 31.7 / 36.0 |

The obvious rule for prefill, backlog plus prompt against a limit, refuses long prompts first and lets one caller's backlog refuse
everyone. So the estimate follows the scheduler's fair shares, and leaves out the request's own length.

`trace-peak` needs 12 s of prefill for its first 400 prompts. Started over 8 s, 21 of them were refused; over 12 s or 20 s, none,
and with peers none over 20 s. A stand-in that has yet to run eight passes has measured nothing, so a crowd that meets a cluster in
its first second is all admitted, and waited up to 10 s. A real model is timed as it starts.

## What was deleted
0.1 ordered the prefill after a fault by whether it followed an outage, and had rules for which anchor might help which.
Now a migration has one price, the work before the stream goes on, and moves that can wait are paced by it.

## Mistakes
- The ledger and the KV cache were told the size of a block separately, and the simulation told only the cache. Streams were
  admitted that then waited for room, in 19 of 10,000 seeds. The anchor now tells both.
- As in 0.1, the room that was kept for a failure could be in pieces, each too small for a dead anchor's stream, which then waited
  for another to end. The simulation found it with long prompts and small caches. Admission now also keeps the largest reservation free
  on every survivor but one: 1% of the room at the benchmark's sizes.
- Balancing looked up a standby that had just been removed, and the leader panicked; so did each next leader. A bug in a policy
  can no longer split the ledger, but it can still stop every anchor that leads.
