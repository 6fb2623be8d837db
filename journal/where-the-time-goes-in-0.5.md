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

## After the work on speed

**`peak` is no faster than in 0.4.0. Its speed-up at p99 was 1.37, 1.37 and 1.33, where the aim was 1.45.**

These runs are of 3cfc37e1, on a VM of the same kind. Later commits changed the pacing of prefill and the model of cost, and are not timed here.
Four runs went side by side on 8 cores each, so the default had two cores fewer than in the first table. That alone adds about a point to the time between passes.
The seeds were fresh: 999612, 999613 and 999614. No output differed. The limits are the first table's, since the lengths were nearly the same.

| | `peak`, no peers | `peak`, both (the default) |
|---|---|---|
| **Time, ms** | | |
| the limit on TPOT | 45.4 | 28.5 |
| the limit if no wrong draft were verified | | 21.5 |
| TPOT at p50 | 46.1 (45.7–46.6) | 32.0 (31.6–32.7) |
| TPOT at p90 | 47.5 (46.5–47.9) | 33.5 (33.2–34.9) |
| TPOT at p99 | 48.2 (47.5–48.9) | 35.1 (34.6–36.9) |
| TPOT of the slowest stream | 49.4 (49.0–49.6) | 39.2 (37.7–39.6) |
| TPOT at p99, over the limit | 1.06 | 1.23 |
| TTFT at p50 | 95 (93–97) | 135 (130–136) |
| TTFT at p90 | 134 (127–134) | 178 (174–182) |
| TTFT at p99 | 209 (208–236) | 270 (265–286) |
| a pass, with the time after it | 46.1 | 68.1 |
| **The anchors' time, %** | | |
| the fixed cost of passes | 46.1 | 31.2 |
| reading the KV cache | 18.8 | 12.0 |
| prefill | 14.2 | 20.1 |
| decoding | 18.2 | 11.6 |
| right drafts | | 14.1 |
| wrong drafts | | 5.7 |
| own drafts | | 0.2 |
| between passes, with the range over all anchors | 2.6 (2.4–2.9) | 5.1 (4.5–6.1) |
| the part of that which copies the KV cache | 1.5 | 2.2 |
| idle | 0.0 | 0.0 |
| **Peers, as a mean over the run** | | |
| drafting | | 259 |
| idle | | 264 |
| quarantined | | 73 |
| being probed | | 4 |
| steps that came late | | 10.9% |
| **The nodes** | | |
| an anchor's cores, beyond its model's thread | 0.34 | 0.56 |
| the gateway's cores | 0.43 | 0.37 |
| the simulated fleet's cores | | 1.17 |
| anchor 0 sends, and receives, MB/s | 1.06, 0.49 | 1.11, 1.12 |
| the gateway sends, and receives, MB/s | 2.12, 0.64 | 2.78, 0.58 |
| anchor 0 writes to disk, MB/s | 4.36 | 4.35 |
| the gateway writes to disk, MB/s | 0.04 | 0.04 |
| **The median of the slowest 1% (and of all streams)** | | |
| prompt, tokens | 170–302 (198–206) | 173–243 (198–206) |
| reply, tokens | 85–126 (317–322) | 330–692 (317–322) |
| tokens a pass | 1 (1) | 1.90–1.95 (2.25) |
| from one pass to the next, ms | 47.7–49.1 (45.7–46.6) | 68.6–70.7 (70.8–73.0) |
| how many of those ten streams each anchor ran, in each run | 2 / 6 / 2, 5 / 0 / 5, 3 / 1 / 6 | 1 / 2 / 7, 3 / 3 / 4, 1 / 9 / 0 |

With peers, the slowest replies still gain about 14% fewer tokens a pass than the typical one, in passes that are no longer.

### Every run, and 0.4.0 beside it

The two builds ran at the same time, on different cores. Only 3cfc37e1 ran with no peers, so every speed-up has that baseline. `sibling`, `private` and `all-bad` use that of `peak`, which has the same requests.
Times are in ms. TPOT is at p50 / p99, and TTFT at p50 / p90 / p99.

| scenario | seed | build and arm | TPOT | TTFT | speed-up at p99 |
|---|---|---|---|---|---|
| `peak` | 999612 | no peers | 45.68 / 47.51 | 93 / 127 / 208 | |
| | | 0.4.0 | 31.53 / 34.07 | 132 / 173 / 247 | 1.39 |
| | | 3cfc37e1 | 31.57 / 34.57 | 130 / 174 / 265 | 1.37 |
| `peak` | 999613 | no peers | 46.13 / 48.17 | 95 / 134 / 236 | |
| | | 0.4.0 | 32.15 / 35.62 | 133 / 186 / 271 | 1.35 |
| | | 3cfc37e1 | 32.03 / 35.10 | 135 / 178 / 286 | 1.37 |
| `peak` | 999614 | no peers | 46.60 / 48.92 | 97 / 134 / 209 | |
| | | 0.4.0 | 32.79 / 36.15 | 136 / 185 / 289 | 1.35 |
| | | 3cfc37e1 | 32.71 / 36.88 | 136 / 182 / 270 | 1.33 |
| `experts` | 999613 | no peers | 127.89 / 135.18 | 256 / 362 / 682 | |
| | | 0.4.0 | 89.26 / 96.75 | 361 / 510 / 831 | 1.40 |
| | | 3cfc37e1 | 89.89 / 96.91 | 364 / 481 / 818 | 1.39 |
| `trace-peak` | 999614 | no peers | 96.64 / 110.89 | 209 / 439 / 767 | |
| | | 0.4.0 | 74.97 / 82.44 | 326 / 644 / 1,114 | 1.35, but invalid |
| | | 3cfc37e1 | 76.49 / 85.66 | 272 / 542 / 918 | 1.29 |
| `sibling` | 999612 | 3cfc37e1 | 36.36 / 37.67 | 148 / 202 / 257 | 1.26 |
| `sibling` | 999613 | 3cfc37e1 | 36.41 / 38.26 | 154 / 213 / 282 | 1.26 |
| `private`, at 10% | 999614 | 3cfc37e1 | 33.13 / 36.51 | 146 / 209 / 298 | 1.34 |
| `all-bad`, with 400 clients | 999613 | 3cfc37e1 | 36.76 / 38.41 | 162 / 219 / 302 | 1.25 |

- **At `peak`, the p99 was 1.5% longer than 0.4.0's, 1.5% shorter, and 2.0% longer.** The slowest stream was slower in two pairs of three. Release 0.3 was not run, so nothing shows that we are ahead of it.
- **`experts` is unchanged in its one pair**, and also misses 1.45.
- **`trace-peak` kept the rule on first tokens in its one run, and just missed its aim of 1.30.** The median TTFT could be 313 ms, which 0.4.0 exceeded. Keeping the rule cost 3.9% at p99.

### An earlier attempt, on a crowded host

We first ran the builds in turn, 0.4.0 first, with seeds 517767 to 517769. That VM's host was crowded, and its processors spent 7 to 43% of each run waiting for the host's. In the runs above they spent under 1%.
In the first two rounds, every arm with peers broke the rule that the fleet keeps its time, and 0.4.0's first arm with no peers was too slow. No output differed.
In every pair, the build that ran second was less crowded. So these figures are no evidence of a gain.

| TPOT, ms at p50 / p99 | 0.4.0 | 3cfc37e1 |
|---|---|---|
| `peak`, no peers | 52.3 / 60.2, 48.7 / 51.2, 47.3 / 49.8 | 48.5 / 50.5, 48.1 / 49.4, 47.5 / 49.6 |
| `peak`, both | 50.2 / 71.4, 40.1 / 45.4, 34.7 / 38.7 | 39.3 / 43.6, 37.5 / 41.5, 34.3 / 37.7 |
| `sibling`, both | 47.5 / 66.9, 41.5 / 49.1, 38.2 / 41.3 | 41.0 / 45.4, 40.1 / 44.7, 37.9 / 40.0 |
| `private` at 10%, both | 47.9 / 59.0, 41.4 / 44.6, 35.2 / 39.1 | 41.3 / 45.4, 38.2 / 41.2, 36.8 / 40.4 |
