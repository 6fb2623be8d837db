# One peer, two streams

**The problem.** At `peak` there are 400 streams and 210 fast peers. The other streams had middling peers, which deliver two thirds as much,
and those streams set the p99.

Figures are rehearsed TPOTs in ms, with peers alone. Each is from one seed, where 1% is noise. They were taken with switches in one build, while the
scheduler was still changing, so compare them only within a table.

## Why it pays
A peer's later steps in a pass go to unlikely leaves, so it loses little by giving up some of them. And a step that extends a leaf of each of two
streams takes 1.55 times as long, not twice. One peer was run against a fixed rule that verifies every token whose chance exceeds a third:

| peer | accepted tokens a pass |
|---|---|
| fast, one stream | 1.90 |
| fast, each of two streams | 1.50 |
| middling | 1.03 |

Two streams behave like one on a peer that is 1.65 times slower, which is what the anchor assumes. The first plan gave each job a model of its own. The steps
could then not have been shared, so a draft model now has two lanes, and the real one runs both in one pass.

Sharing needed no rule of its own. It is one more bid in the assignment, whose cost is what the first stream loses.

| scenario | one job, p50 | one job, p99 | two jobs, p50 | two jobs, p99 |
|---|---|---|---|---|
| `peak` | 33.2 | 35.8 | 32.0 | 34.7 |
| `peak`, under the earlier scheduler | 33.3 | 36.7 | 33.0 | 36.9 |

At `peak`, 85% of streams' passes now have a shared fast peer. The earlier scheduler's limits left no room for more drafts, so it gained nothing.

The next table compares the earlier peers' side with all of the new one, on one anchor with a third of the load and of the fleet.

| scenario | before, p50 | before, p99 | after, p50 | after, p99 |
|---|---|---|---|---|
| `trace-peak` | 72.3 | 86.9 | 71.0 | 84.5 |
| `peak` at the fast cost | 14.6 | 16.1 | 14.4 | 15.8 |
| `full-pool` | 31.0 | 33.0 | 31.2 | 33.1 |
| `quiet`, on three anchors | 8.3 | 9.9 | 8.4 | 9.9 |

At the fast cost more streams now have a peer, so an anchor's messages rose from 13,400 a second to 17,100.

## What it must not weaken
- Evidence of failure is kept for each of a peer's two jobs. With one sum, right tokens for one stream would cancel lies to the other.
- A caller's grammar can stall a peer for a second, so a stream that has one never shares.
- A lane's cache is reused only within a privacy scope, as before.

It did weaken one defence at first. With 150 `dawdler` peers added, the p99 was 1.07 and 1.19 times longer on two seeds, where the limit is 1.05. A stream considers only a few working peers, and
those were chosen by yield alone, which favours perfect peers that start late. They are now chosen by how soon they start as well. Three seeds then gave 1.04, 1.02 and 0.99.

## What did not help

| change | result |
|---|---|
| narrower trees and the new formula for yields, without sharing | none at `peak`: 33.1 and 35.8 before, 33.2 and 35.8 after |
| telling the peer which chance pays, so that it skips leaves too deep for the next pass | 1 to 2% more net tokens, which is not worth a change of protocol |
| giving peers by the square root of a stream's weight | within the noise |
| a fee for each job while idle peers are scarce | fewer messages on a small anchor, but up to 1% slower on a busy one |
| more hysteresis before a peer is taken or shared | within the noise |
| a price of 6 microseconds a message, not 1.5 | a third fewer messages when `quiet`, and 4% slower; no fewer at the fast cost |
| valuing a job over half or twice the time | none better; twice is 1% slower at `peak` |

A stream at `peak` still has about four jobs in its life, most of them while it starts.
