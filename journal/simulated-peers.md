# Simulated peers

## The problem
Every speed-up that we report assumes that simulated peers take as long as their fleet file says. A good peer's step
takes 5 ms and its one-way delay 1 ms, while tokio's timers round up to the next millisecond. Sleeping through each step
in turn would slow every step, and rounding down would make peers faster than any real one.

## The choice
A `SimulatedPeer` has no I/O and keeps its own clock. Arrivals, the ends of steps and deadlines happen on that
clock exactly when their prices say, and polling replays them up to the present. A real timer is used only to
release an output, so its rounding is paid once for each draft and never by the next step. No other design was
built. The same state machine can be driven in virtual time, which is how its tests hold it to the millisecond.

Measured with `crates/lab/examples/peer_sockets.rs` (kept at commit 9f69e83), over loopback, for peers at 200 tokens/s and a 2 ms round
trip, in a build at optimisation level 2. Times run from the anchor's message to the draft's arrival.

| peers | draft | priced | least | p50 | p99 | load average, 32 cores |
|---|---|---|---|---|---|---|
| 12 | after the first step | 7 ms | 7.6 | 8.8 | 12.6 | about 10 |
| 12 | after the tenth | 52 ms | 52.7 | 53.5 | 54.3 | about 10 |
| 800, all renewed at once | after the first step | 7 ms | 7.6 | 10.5 | 19.5 | about 10 |
| 800, all renewed at once | after the first step | 7 ms | 7.5 | 16.7 | 30.2 | about 60 |

Nothing came early. Nine further steps took 44.7 ms for a price of 45, so the rate is right, but a round trip
is some 1.7 ms longer than its figure, and much longer on a crowded machine. Both errors count against the mesh.

With `fleet-2400.json`, 184 peers were replaced in 48 s, for an expected 192. The anchor saw 84 hang up, and
found 90 by their unanswered pings.

## What is charged
- A text's last token is paid for by the first step, not by the prefill, as in a real model.
- Made-up drafts cost no time: `garbage` answers at once. It obeys its orders' branch and size and states
  0.99, so that nothing but the truth gives it away.
- A `sybil` also sheds its identity when left idle. Otherwise benching it once would end the attack.
- Joining costs three round trips. Pongs are not delayed; the anchor learns nothing from their timing.

## Nastier peers
Most attacks on trust are a bad behaviour plus a spell of honesty, so a class may give any drafting behaviour a
`cover`: until a moment shared by the whole fleet, for its first jobs, for the start of each job, or on and off.
`benchmark/fleet-nasty.json` combines these with peers that run the anchor's own model, and adds `deep-liar`,
`late`, and three that attack the socket: `deaf`, `babbler` and `slow-loris`.

Its first run (`bench peak`, 2,000 streams, sleeping anchors, a crowded machine) changed no output, and its worst
10 s window was no slower than with no peers. But the p99 was 94.5 ms a token against 51.6, which broke promise 4.
The median stream's longest gap was 158 ms, which suggests that perfect drafts made passes long for the streams
that had none. [fairness.md](fairness.md) has the cure.
