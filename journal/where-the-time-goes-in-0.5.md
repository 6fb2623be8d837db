# Where the time goes in 0.5

## Before the work on speed

The main job is `draftmesh bench peak`: 400 streams on three anchors, with 600 simulated peers, at the reference cost. We ran it three times at 03dec8cf, on an otherwise idle VM with 32 vCPUs of an AMD EPYC (Zen 3, AVX2).
The build also had the two commits after that one, which add each stream's figures to the report and add the script below. They change no server.

    scripts/where-the-time-goes target/release/draftmesh SEED '8 peak --arm no-peers' '10 peak --arm both' '14 chat --arm both'

The arms ran side by side, on those numbers of cores. The seeds were fresh: 742765, 742766 and 742767. `chat`, which has 2,400 peers, takes twice as long, so it ran only with the first.
Each run measured 1,000 streams and kept the benchmark's rules, and no output differed. A single figure is the median of the runs, and a range is over the runs.

| | `peak`, no peers | `peak`, both (the default) | `chat`, both |
|---|---|---|---|
| **Time, ms** | | | |
| the limit on TPOT, [as counted below](#how-the-limit-was-counted) | 45.4 | 28.5 | 33.4 |
| the limit if no wrong draft were verified | | 21.5 | 24.8 |
| TPOT at p50 | 46.2 (45.6–46.3) | 31.6 (31.1–31.9) | 36.8 |
| TPOT at p90 | 47.2 (46.7–47.7) | 33.3 (33.0–33.6) | 38.6 |
| TPOT at p99 | 48.5 (47.5–49.2) | 34.9 (34.6–35.2) | 40.1 |
| TPOT of the slowest stream | 50.3 (48.9–50.5) | 37.2 (37.2–37.2) | 48.0 |
| TPOT at p99, over the limit | 1.07 | 1.22 | 1.20 |
| TTFT at p50 | 94 (93–95) | 130 (128–131) | 190 |
| TTFT at p90 | 131 (130–134) | 178 (176–183) | 247 |
| TTFT at p99 | 218 (217–223) | 269 (255–271) | 352 |
| a pass, with the time after it | 46.5 | 68.2 | 96.3 |
| **The anchors' time, %** | | | |
| the fixed cost of passes | 45.8 | 31.2 | 22.1 |
| reading the KV cache | 18.4 | 11.7 | 25.2 |
| prefill | 15.3 | 21.8 | 19.3 |
| decoding | 18.0 | 11.4 | 8.5 |
| right drafts | | 14.4 | 13.9 |
| wrong drafts | | 5.8 | 7.7 |
| own drafts | | 0.1 | 0.0 |
| between passes, with the range over all anchors | 2.5 (2.4–2.5) | 3.6 (3.5–3.7) | 3.3 |
| the part of that which copies the KV cache | 1.6 | 2.2 | 2.1 |
| idle | 0.0 | 0.0 | 0.0 |
| **Peers, as a mean over the run** | | | |
| drafting | | 252 | 329 |
| idle | | 272 | 1,790 |
| quarantined | | 76 | 274 |
| being probed | | 2 | 13 |
| steps that came late | | 6.3% | 2.2% |
| **The nodes** | | | |
| an anchor's cores, beyond its model's thread | 0.31 | 0.53 | 0.58 |
| the gateway's cores | 0.38 | 0.35 | 0.30 |
| the simulated fleet's cores | | 1.06 | 1.80 |
| anchor 0 sends, and receives, MB/s | 1.05, 0.49 | 1.10, 1.08 | 1.26, 1.42 |
| the gateway sends, and receives, MB/s | 2.01, 0.63 | 2.89, 0.58 | 2.31, 0.59 |
| anchor 0 writes to disk, MB/s | 4.40 | 4.47 | 4.56 |
| the gateway writes to disk, MB/s | 0.04 | 0.04 | 0.04 |
| **The median of the slowest 1% (and of all streams)** | | | |
| prompt, tokens | 130–198 (193–207) | 120–531 (193–207) | 1,511 (1,222) |
| reply, tokens | 95–149 (301–329) | 267–800 (301–329) | 95 (321) |
| tokens a pass | 1 (1) | 1.96–2.12 (2.28–2.29) | 2.33 (2.66) |
| from one pass to the next, ms | 47.6–49.6 (45.6–46.3) | 69.9–75.4 (70.5–72.7) | 100.3 (97.6) |
| how many of those ten streams each anchor ran, in each run | 0 / 8 / 2, 2 / 2 / 6, 2 / 4 / 4 | 2 / 0 / 8, 8 / 0 / 2, 1 / 6 / 3 | 5 / 3 / 2 |

**The speed-up at p99 was 1.36, 1.38 and 1.42.** The anchors were never idle. With peers they spent 96% of their time in passes, and a tenth of their time was waste: wrong drafts, and the time between passes.

The time is measured and divided [as before](where-the-time-goes.md#how-it-was-measured). Traffic and writes are for the second half of each run.
A client takes a pause of over half a pass's fixed cost to begin a new pass, so it misses a pass whose tokens arrive together with the next one's.

### How the limit was counted

The count is [the earlier one](where-the-time-goes.md#how-the-limit-was-counted), with these runs' lengths. At `peak` the mean context was 550 tokens, and 0.85 tokens were prefilled for each token of a reply.
If a stream has `d` draft tokens in a pass and gains `g` tokens,

    TPOT = (29.9 + 8.4 * (1 + d)) / g + 7.1

The limit gives every stream a chain of four tokens from a peer that is right 0.8 of the time, so `g` is 3.36. That is generous at `peak`, whose fleet has only 210 such peers.
The runs had `d` = 1.77 and `g` = 2.26, for which the formula gives 30.6 ms. The time between passes brings that to 31.8.

In `chat` the mean context was 1,588 tokens, which turns the 29.9 into 46.1. Prefill adds 7.2 ms, and the best chain has five tokens.

### Why the slowest were slowest

With no peers, they were short replies that lived through passes 4 to 7% longer than usual.

With peers, they gained 7 to 14% fewer tokens a pass, in passes of about the usual length. In two runs they were among the longest replies, and in the third they had long prompts.
That suggests long contexts, which a peer reads through a window and guesses less well, but these records do not show it. One anchor ran six to eight of the ten, and it was a different one in each run.

### Against 0.4.0

Release 0.4.0 (57127203) ran first in each pair, with the same seed. **The two are equally fast, to within the differences between runs.**

| TPOT, ms | 0.4.0 | 03dec8cf |
|---|---|---|
| no peers, p50 | 45.67, 46.23, 46.23 | 45.64, 46.25, 46.24 |
| no peers, p99 | 47.31, 48.42, 49.38 | 47.45, 48.52, 49.16 |
| both, p50 | 31.27, 31.67, 31.77 | 31.11, 31.62, 31.91 |
| both, p99 | 34.48, 35.14, 34.36 | 34.91, 35.20, 34.56 |
| the speed-up at p99 | 1.37, 1.38, 1.44 | 1.36, 1.38, 1.42 |
| `chat`, p50 and p99 | 36.78 and 40.22 | 36.83 and 40.10 |

With peers, the p99 was 0.2 to 1.2% higher in all three pairs, which three pairs cannot tell from chance.

**[Known histories](known-histories.md) cost `chat` nothing that one pair can show.** All 4,072 later turns stayed open to peers. TTFT at p50, p90 and p99 was 190, 247 and 352 ms, against 0.4.0's 189, 255 and 386.
The gateway used 0.30 cores in both. There was only one gateway, so no digest had to travel.
