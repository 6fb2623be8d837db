# Where the time goes

Before choosing what to speed up, we measured the main job at full size, beside the least time that it could take.

## The stand-in with the full pool

The job is `draftmesh bench full-pool`: 400 streams on three anchors, with 2,400 simulated peers, at the reference cost. It ran three times at a0746be0, on an otherwise idle 32-core AMD EPYC (Zen 3) VM.
The two arms ran side by side, `--arm no-peers` on 8 cores and `--arm both` on 22 others. Each measured 1,000 streams. Every run kept the benchmark's rules, and no output differed.

A single figure is the median of the runs, and a range is over the runs. Three figures with slashes are for anchors 0, 1 and 2.

| | no peers | both (the default) |
|---|---|---|
| **Time, ms** | | |
| the limit on TPOT, [as counted below](#how-the-limit-was-counted) | 44.8 | 27.9, or 20.9 if no wrong draft were verified |
| TPOT at p50 | 46.0 (45.5–46.1) | 30.3 (29.8–30.3) |
| TPOT at p90 | 46.6 (46.2–46.6) | 31.3 (31.2–31.5) |
| TPOT at p99 | 47.6 (47.1–47.6) | 32.2 (32.1–32.2) |
| TPOT of the slowest stream | 48.5 (48.4–48.8) | 34.1 (32.7–34.4) |
| TPOT at p99, over the limit | 1.06 | 1.15, or 1.54 |
| TTFT at p50 | 95 (94–95) | 138 (137–141) |
| TTFT at p90 | 154 (153–155) | 188 (183–192) |
| TTFT at p99 | 264 (215–267) | 291 (290–298) |
| **Each anchor's time, %** | | |
| the fixed cost of passes | 46.2 / 46.4 / 46.4 | 29.4 / 29.5 / 29.6 |
| reading the KV cache | 18.7 / 18.5 / 18.6 | 11.3 / 11.3 / 11.3 |
| prefill | 14.4 / 14.2 / 14.1 | 21.6 / 21.8 / 21.4 |
| decoding | 18.0 / 18.3 / 18.5 | 10.9 / 10.9 / 11.1 |
| right drafts | 0.0 / 0.0 / 0.0 | 16.5 / 16.2 / 16.5 |
| wrong drafts | 0.0 / 0.0 / 0.0 | 6.6 / 6.4 / 6.5 |
| own drafts | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 |
| between passes | 2.5 / 2.5 / 2.5 | 4.1 / 3.8 / 3.8 |
| idle | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 / 0.0 |
| **Peers, as a mean over the run** | | |
| drafting | | 347 |
| idle | | 1,773 |
| quarantined | | 270 |
| being probed | | 12 |
| steps that came late | | 3.2% |
| **The nodes** | | |
| an anchor's cores, beyond its model's thread | 0.37 / 0.30 / 0.30 | 0.75 / 0.67 / 0.67 |
| the gateway's cores | 0.38 | 0.42 |
| the simulated fleet's cores | | 2.5 |
| an anchor sends, and receives, MB/s | 0.72, 0.54 | 0.88, 1.52 |
| the gateway sends, and receives, MB/s | 2.05, 0.63 | 2.98, 0.59 |
| an anchor writes to disk, MB/s | 4.15 | 4.29 |
| the gateway writes to disk, MB/s | 0.04 | 0.04 |
| **The median of the slowest 1% (and of all streams)** | | |
| prompt, tokens | 160–313 (200–206) | 160–176 (200–206) |
| reply, tokens | 102–110 (314–342) | 229–678 (314–342) |
| tokens a pass | 1 (1) | 2.28–2.36 (2.49–2.52) |
| tokens a pass, in the first eight passes | 1 (1) | 2.50–2.56 (2.50–2.62) |
| from one pass to the next, ms | 47.3–47.9 (45.6–46.1) | 74.5–76.8 (74.1–76.0) |
| how many of those ten streams each anchor ran, in each run | 7 / 0 / 3, 4 / 4 / 2, 3 / 6 / 1 | 1 / 8 / 1, 6 / 3 / 1, 6 / 4 / 0 |

**The anchors are busy, and wait for nothing.** With peers they are in passes 96% of the time. Copies of the KV cache take 2.3 of the other 4 points.
One disk served the six anchors of both arms, and was busy for a quarter of the time, at 0.25 ms a write.

### How it was measured

The time in passes, in own drafts and idle is from the anchors' clocks. The time in passes was within 0.1% of what the cost formula charges for the counted tokens, so it is divided by the formula's terms.
Traffic is from `ss`, every 2 s, and misses the last bytes of a connection that closes. The stand-in's KV cache is far smaller than the one that it is charged for, so a real model's mirrors would send far more. Writes are from `/proc/PID/io`.

The report has no figures for single streams. For these runs, one added line had the load generator save each token's arrival time once the measurement was over. A gap of over 10 ms was taken to begin a new pass.

### How the limit was counted

An anchor has 133 streams. The runs had a mean context of 553 tokens, and prefilled 0.78 tokens for each token of a reply. So a pass costs 21.27 ms, 8.63 for context, and 8.4 for each token that every stream puts in it.
Prefill adds 6.55 ms to each token of a reply, whatever the drafts. If a stream has `d` draft tokens in a pass and gains `g` tokens,

    TPOT = (29.9 + 8.4 * (1 + d)) / g + 6.55

The fleet's best peers are right 0.8 of the time, and there are 840 of them for 400 streams. The limits suppose that every stream has one, that it reads the whole context, and that its drafts are always ready.

- With no drafts, TPOT is 44.8 ms.
- The best chain of a fixed length has four tokens, and gains 3.36. That gives **27.9 ms**. It is no strict bound, since trees and the peers' confidence can do somewhat better.
- A chain that always stopped just before its first wrong token would gain 5. That gives **20.9 ms**, which no chain from these peers can beat.
- Drafts that were endless and always right would give 15.0 ms.

The runs had `d` = 2.08 and `g` = 2.49, for which the formula gives 28.9 ms. The time between passes brings that to 30.1.

### Why the slowest were slowest

With no peers, they were short replies that lived through passes 4% longer than usual. In each run many of them began within a few seconds of one another. The likely cause is a burst of prefill, which a long reply would average away.

With peers, they gained 5 to 8% fewer tokens a pass, and their passes were about as long as others'. They did not start badly, and they had no long prompts: the longest had 507 tokens. Their replies had from 57 to 800 tokens.
Most were on one anchor in each run, but not always the same one, and the anchors' mean passes were within 1.1 ms of one another. These records cannot tell whether the text was harder, the peer was worse, or the scheduler gave the stream fewer drafts.
In general, long replies are slower: the median TPOT was 30.6 to 31.1 ms from 400 tokens up, and 26.7 to 28.2 under 100.

### Against 1d2cd3ec

The two commits took turns, the older one first, with the same fresh seeds: 553436, 350966 and 167734. **With peers, a0746be0 was slightly slower in all three pairs.**

- TPOT at p99 went from 32.04, 31.98 and 32.09 ms to 32.20, 32.11 and 32.16. That is 0.2 to 0.5% more, and outside the older commit's range. At p50 it rose by 0.1 to 0.4%.
- The slowest stream went from 33.2, 32.7 and 32.7 ms to 34.1, 34.4 and 32.7.
- With no peers, p99 went from 47.53, 47.13 and 47.33 ms to 47.60, 47.12 and 47.55. So the speed-up at p99 went from 1.474–1.484 to 1.467–1.478.

Streams gained as many tokens a pass as before. The time between passes grew by about 0.3 points, and anchors used 8% more processor time beyond their models. The change that causes this has not been found.

### What stands in the way

The p99 is within twice either limit, and only 6% above the median, so there is little tail to remove. More peers would not help, since three quarters are idle.
Wrong drafts and the time between passes are the only waste, and together they are a tenth of an anchor's time. The fixed cost and the KV cache take 41%, and that share falls only if a stream gains more tokens a pass, which needs longer or better drafts.

## Thirty anchors on three sites

This is [the run of a state's size](a-state.md), at the cost of a mixture, beside three anchors on machines of the same kind. Each column is one run. The time in passes is divided by the cost formula's terms, as above.

| | 3 anchors, no peers | 3, with peers | 30, no peers | 30, with peers |
|---|---|---|---|---|
| TPOT at p50, ms | 127.7 | 86.9 | 129.3 | 88.8 |
| TPOT at p90, ms | 130.3 | 90.4 | 134.4 | 94.4 |
| TPOT at p99, ms | 134.4 | 93.5 | 138.3 | 100.0 |
| TPOT of the slowest stream, ms | 143.0 | 95.6 | 146.8 | 113.4 |
| TTFT at p50, ms | 259 | 381 | 340 | 468 |
| TTFT at p99, ms | 646 | 761 | 754 | 856 |
| a pass, ms | 126 | 198 | 127 | 196 |
| accepted draft tokens for each stream in a pass | | 1.31 | | 1.26 |
| the fixed cost of passes, % of the time | 54.8 | 34.8 | 54.1 | 34.8 |
| reading the KV cache, % | 7.3 | 4.6 | 7.3 | 4.7 |
| prefill, % | 15.8 | 23.4 | 16.5 | 23.4 |
| decoding, % | 20.8 | 13.0 | 20.5 | 12.9 |
| right drafts, % | | 17.1 | | 16.3 |
| wrong drafts, % | | 5.4 | | 5.3 |
| between passes, % | 1.1 | 1.6 | 1.5 | 2.5 |
| between passes on the worst anchor, % | 1.2 | 1.7 | 3.8 | 6.8 |
| the peers' steps that came late, % | | 2 | | 5 |

**The anchors were never idle, and spent their time alike at both sizes.** The median of thirty is 2% slower than that of three, and their p99 is 7% slower.
Their anchors differed more: the worst spent 6.8% of its time between passes, late steps ranged from 1.5 to 18% by anchor, and the anchors had from 117 to 149 streams.
Uneven hosts are the likely cause, but the report does not say which anchors ran the slowest streams.

## Real peers beside the enlarged mixture

[The evening](the-evening.md#where-the-time-goes) has the same table for the release, on three anchors. The first real job that we traced was one anchor of 8 vCPUs with 32 clients and 48 peers, which is under a tenth of the full size. These are [three runs](real-benchmark.md#a-mixture-of-30b), as medians for TPOT and TTFT, and means for the rest.

| | no drafts | both (the default) |
|---|---|---|
| the limit on TPOT, ms | 263 | 137 |
| TPOT at p50, p90 and p99, ms | 281, 289, 317 | 231, 255, 271 |
| TTFT at p50, p90 and p99, ms | 815, 1,940, 4,303 | 1,148, 2,366, 5,171 |
| tokens in a pass, prompts included | 49 | 136 |
| a pass, ms | 278 | 513 |
| prefill, % of the time | 10.0 | 11.0 |
| decoding, % | 89.8 | 67.2 |
| right drafts, % | | 10.3 |
| wrong drafts, % | | 8.2 |
| own drafts, % | | 3.0 |
| waiting between passes, % | 0.3 | 0.3 |
| tokens a pass for the median reply | 1 | 2.10 to 2.34 |
| tokens a pass for the slowest reply | 1 | 1.76 to 1.93 |

The time in passes is from the anchor's clock, and its cost model divides that between the kinds of token. Network, disk and the peers' processors were not measured.

**The limit** is the greater of a pass's memory time and its arithmetic time. By our count a pass of 32 tokens reads three quarters of the experts, or 13.4 GB in all, and those VMs read 51 GB/s just before their trials.
With drafts it reads 16.3 GB, which takes 272 ms at the 60 GB/s of those trials. Its 136 tokens need 3.7 G multiply-adds each, which takes 296 ms at the measured 1.7 T a second. A stream gained 2.16 tokens in that pass.

**With no drafts the anchor is at the limit of its memory. With them it takes 1.7 times its limit**, which is nearly the sum of the two times. The experts wait for memory while attention and its products wait for arithmetic, and [the two do not overlap](further-tokens.md#what-stands-in-the-way).
The slowest replies gained 9 to 18% fewer tokens a pass than the median, in passes of about the same length. With no drafts, they lived through passes that were 4 to 18% longer.
