# The evening in release 0.5

**The problem.** In [release 0.4](the-evening.md), real peers shortened the evening's p99 by a factor of 1.25, and a pass with drafts took 1.6 times its limit.
Release 0.5 has a new model of cost and new kernels for mixtures. Rehearsals can judge the first, and bare passes the second, but neither shows what a patron gains from both together.

## The question for a cluster
On three anchors of 8 cores with the enlarged mixture, 96 clients and 144 real peers, of which a fifth lie and a tenth leave each minute:

1. Is the default's p99 of TPOT 1.38 times as quick as that of the same build with no drafts?
2. Is it 15% shorter than that of 0.4.0's default, on the same machines?
3. Does a pass with drafts take at most 1.35 times its limit, and where does the rest of the time go?
4. Does every reply still survive the loss of an anchor?

One machine of 32 cores cannot answer these. The honest peers alone need 230 cores, and they must not share the anchors' memory bus, which limits a mixture's passes.

VMs differ by more than the effects, so all three arms must run on the same anchors, three times. The smallest cluster that does this within an hour has three sets of anchors, which take the arms in a Latin square.
Two of the arms have peers, so it needs two fleets. A peer that lies uses almost no processor time, so a fleet fits on 29 machines of 8 cores, with one liar on each.
With a machine for each set's gateway and clients, that makes 70 machines. A few minutes on a tenth of that come first, to time the set-up.

## The answers
| question | aim | the median round | the worst round | |
|---|---|---|---|---|
| speed-up at p99 over no drafts | 1.38 | **1.04** | 1.03 | missed |
| p99 shorter than 0.4.0's, % | 15 | 25 | 21 | met |
| a pass with drafts, over its limit | 1.35 | 1.35, as a mean of nine anchors | 1.54, on one anchor | reached, but [the limit is uncertain](#how-far-to-trust-the-limit) |
| streams broken by the loss of an anchor | 0 | 0, in one trial | | met |

The build was 3cfc37e1. **Later commits changed the scheduler**, in when it paces prefill, in how it treats outliers and jumps of a machine's speed, and in the price of context. Those did not run on the cluster.
The two clusters took 353 core-hours together.

**The machines were not those of release 0.4.** They were VMs with 8 vCPUs of a Zen 4, with AVX-512. They read memory as quickly as the earlier Zen 5s, but did little over half as much arithmetic.
So the speed-up of 1.04 cannot be compared with the earlier 1.25, and only the arms within this run can be compared with one another.

## Every trial
Each set had the same questions in all three arms, and the sets had different ones. A trial warmed up for 500 tokens a client, and measured the next 1,000. That gave each arm about 685 replies in all, so a trial's p99 is its third slowest reply.

| set | turn | arm | replies | TPOT at p50, ms | at p90 | at p99 | TTFT at p50, ms | at p90 | at p99 |
|---|---|---|---|---|---|---|---|---|---|
| the first | 2 | no drafts | 222 | 298 | 312 | 322 | 849 | 3,436 | 4,404 |
| the first | 1 | the default | 220 | 278 | 299 | 312 | 1,269 | 5,288 | 6,830 |
| the first | 3 | 0.4.0's default | 224 | 308 | 400 | 419 | 1,332 | 4,932 | 7,104 |
| the second | 3 | no drafts | 236 | 317 | 337 | 346 | 1,174 | 4,280 | 6,256 |
| the second | 2 | the default | 236 | 274 | 305 | 333 | 1,304 | 4,464 | 6,435 |
| the second | 1 | 0.4.0's default | 233 | 336 | 400 | 420 | 1,345 | 3,757 | 7,470 |
| the third | 1 | no drafts | 227 | 309 | 327 | 361 | 1,108 | 3,714 | 6,618 |
| the third | 3 | the default | 230 | 266 | 290 | 317 | 1,212 | 5,097 | 6,333 |
| the third | 2 | 0.4.0's default | 226 | 329 | 397 | 423 | 1,370 | 4,571 | 8,130 |

The speed-ups over no drafts are 1.07, 1.16 and 1.16 at p50, and 1.03, 1.04 and 1.14 at p99. Against 0.4.0, the p50 is 10, 18 and 19% shorter, and the p99 is 25, 21 and 25% shorter.
**The new build with no drafts beat 0.4.0 with its peers in every round.** We did not run 0.4.0 with no drafts, or either build with its own drafts alone.

**The first set broke the rule on first tokens.** Its TTFT was 1.54 times that with no drafts at p90, where 1.5 is allowed, and 1.55 times at p99, where 1.2 is allowed. The other two sets kept the rule, and so do the medians.

No request was refused and no stream broke. All 83 replies that were compared with their own build's `draftmesh generate` were equal. The new build quarantined liars 733 times, and honest peers twice.

Half of the liars began with an honest minute. Every peer was replaced once in ten minutes, and half of those that left were killed with no goodbye. Peers had the drafter's file from the start, and did not fetch it.

### The loss of an anchor
After the third set's last trial, its 96 clients started again, and the leading anchor lost its power about 8 s after the last of them had its first token. It was running 30 streams.
No stream broke and no request was refused. The other two anchors took all the clients and all 144 peers, at a TPOT of 383 ms at p50.
The longest pause was 3.3 s, where release 0.4 had 1.6 s on its quicker machines. We did not find what that pause waited for. The small rehearsal, which had 0.4's kernels and scheduler, paused for 3.4 s.

## Where the time goes
These are means over the nine anchors, unless a row says otherwise. The time in passes is from their clocks, and their cost models divide it between the kinds of token.

| | no drafts | the default | 0.4.0's default |
|---|---|---|---|
| the limit on TPOT, ms | 266 | 208 | 210 |
| TPOT at p50, as the median round, ms | 309 | 274 | 329 |
| TPOT at p90, ms | 327 | 299 | 400 |
| TPOT at p99, ms | 346 | 317 | 420 |
| decoded tokens in a pass | 32 | 32 | 32 |
| prompt tokens | 16 | 30 | 27 |
| right draft tokens | | 27 | 23 |
| wrong draft tokens | | 12 | 12 |
| the time to read a pass's memory, ms | 266 | 320 | 335 |
| the time of its arithmetic, ms | 187 | 383 | 342 |
| a pass, ms | 309 | 512 | 562 |
| **a pass over its limit** | **1.18** | **1.35** | **1.58** |
| a pass over the sum of the two times | 0.69 | 0.73 | 0.84 |
| prefill, % of the time | 13.9 | 16.3 | 14.7 |
| decoding, % | 85.6 | 62.3 | 65.3 |
| right drafts, % | | 14.3 | 12.0 |
| wrong drafts, % | | 6.4 | 6.2 |
| own drafts, % | | 0.1 | 1.2 |
| between passes, % | 0.5 | 0.6 | 0.6 |
| the fewest peers on one anchor | | 36 | 15 |
| the most | | 64 | 92 |
| tokens a pass for each round's four slowest replies | 1 | 1.57 to 1.96 | 1.17 to 1.55 |

An anchor's limit is the greater of its two times. A pass reads 13.5 GB with no drafts, and 15.9 GB with them. That counts the KV cache, and the experts that its decoded and draft tokens choose, which are 76% of all for 32 tokens and 89% for 64.
A token needs 2.8 G multiply-adds, and attention adds the equivalent of 1.7 M for each token of context. The streams had about 590 tokens of context, and we assumed 200 for a prompt's token.

**0.4.0's slowest replies were on an anchor that had few peers.** In each round one of its anchors had 15 to 22, and gained 8 to 18 right draft tokens a pass where the others gained 26 to 30.
Every anchor of the new build gained 25 to 30. Its p99 is 1.16 times its p50, where 0.4.0's is 1.28 times, and that with no drafts is 1.12 times.

### The machines
Each anchor timed plain reads and a loop of `vpdpbusd` three times before and after each trial, and each trial's limit uses the median of those six.

| set | anchor | plain reads, GB/s | their range | T multiply-adds a second | their range | the default's pass over its limit | 0.4.0's |
|---|---|---|---|---|---|---|---|
| the first | 0 | 51 | 36 to 62 | 0.86 | 0.82 to 0.91 | 1.35 | 1.40 |
| the first | 1 | 51 | 40 to 82 | 1.08 | 0.85 to 1.35 | 1.54 | 1.56 |
| the first | 2 | 48 | 35 to 69 | 1.02 | 0.87 to 1.72 | 1.33 | 1.53 |
| the second | 0 | 53 | 37 to 69 | 0.93 | 0.92 to 1.44 | 1.51 | 1.81 |
| the second | 1 | 46 | 37 to 86 | 0.90 | 0.82 to 1.55 | 1.05 | 1.52 |
| the second | 2 | 49 | 36 to 69 | 0.87 | 0.84 to 1.64 | 1.31 | 1.27 |
| the third | 0 | 48 | 37 to 65 | 0.89 | 0.84 to 1.68 | 1.34 | 1.70 |
| the third | 1 | 50 | 34 to 69 | 0.93 | 0.81 to 1.33 | 1.26 | 1.75 |
| the third | 2 | 54 | 42 to 74 | 0.94 | 0.80 to 1.50 | 1.41 | 1.66 |

### How far to trust the limit
The machines' speed varied by a factor of two within seconds, probably as other VMs came and went on the same cores. One anchor with no drafts came out at 0.88 of its limit, which shows that those measurements can understate a machine.
With their 90th percentiles, which are 64 GB/s and 1.37 T, the default's pass takes 1.9 times its limit, and 0.4.0's takes 2.3 times.
Either way, the new ratio is about 15% below the old one. The same method gives 0.4.0 the 1.6 that it had on the Zen 5s.

### Bare passes
Six idle anchors each ran the example `passes` three times with the old kernels and three with the new, alternately, on the enlarged mixture with 450 tokens of context. The old build was 361a8b04, whose kernels for this model are 0.4.0's.

| shape | old, median ms | its range | new, median ms | its range | pairs of 18 that the new build won |
|---|---|---|---|---|---|
| `32` | 294 | 226 to 383 | 241 | 186 to 289 | 14 |
| `32+1` | 409 | 323 to 497 | 330 | 285 to 416 | 16 |
| `32+2` | 500 | 444 to 573 | 417 | 359 to 523 | 16 |

Prefill went from 312 to 322 tokens a second, which is within the noise.

## What stands in the way of 1.38
**On these machines, a further token costs about as much as its arithmetic.** The default's pass has 53 more tokens than one with no drafts, and takes 203 ms longer. That is 3.9 ms a token, where the arithmetic alone takes 4.0 at the median rate.
So a pass gives a stream 1.85 tokens, but takes 1.66 times as long. Seven of ten verified draft tokens are right, and an anchor with 64 peers gained no more from each stream than one with 36.

**The new kernels helped the arm with no drafts as much as the default.** They took 18% off a bare pass of 32 tokens and 17% off one of 96. That shortens every reply, and leaves the ratio where it was.

A speed-up of 1.38 would need a p99 of 251 ms. With the present drafts and the present spread between replies, a pass would have to take about 400 ms, which is 1.04 times its limit.
So it needs a processor with more arithmetic for each byte that it reads, or drafts that are right more often. We could not repeat the run on a Zen 5.

## Wrong guesses
- *The machines would be like those of release 0.4.* The aim of 1.38 was set from their figures. The small rehearsal was the first sign that arithmetic, and not memory, would limit a pass with drafts.
- *`status` would agree with the trials.* At the end of the three trials it gave speed-ups of 1.35, 1.24 and 1.35, where the trials' medians gave 1.07, 1.16 and 1.16. It estimated 329 to 390 ms a token with no drafts, where 298 to 317 were measured.
  Each reading covers only a recent spell, so we do not know how much of that is bias.
