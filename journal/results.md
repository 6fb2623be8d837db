# Results on the way to version 0.2

[docs/results.md](../docs/results.md) has the current figures.

At `46d4e22`, on fresh seeds, each run on an 8-core VM of its own. No run is left out, every run in the first table kept the benchmark's
rules, and no output differed. Speed-ups are over the same anchors with no peers. Bold medians miss their floors.

| scenario | floor | 0.1 | at p50 | at p99 | from the send, medians |
|---|---|---|---|---|---|
| `trace`, 5 a second | 2.6 / 2.1 | 2.43 / 1.09 | 2.64: 2.64 2.59 2.67 | 2.22: 2.22 2.21 2.26 | 2.49 / 1.78 |
| `trace`, 14 a second | 2.6 / 2.1 | 2.63 / 1.28 | 2.64: 2.70 2.63 2.64 | 2.30: 2.30 2.21 2.33 | 2.51 / 1.82 |
| `trace-peak` | 1.15 / 1.1 | TTFT 8.6 s | 1.24: 1.25 1.24 1.24 | 1.10: 1.07 1.10 1.14 | 1.22 / 1.04 |
| `shared`, in ms a token | 45 / 50 | TTFT 6.7 s | 41.0: 41.1 41.0 40.7 | 47.1: 47.1 46.7 47.2 | 1.50 / 1.35 |
| `far-peers` | 1.35 / 1.25 | 1.00 / 0.99 | 1.36: 1.36 1.33 1.36 | **1.249**: 1.25 1.19 1.26 | 1.35 / 1.23 |
| `slow-peers` | 1.35 / 1.2 | 1.25 / 1.05 | **1.23**: 1.23 1.23 1.22 | **1.14**: 1.15 1.13 1.14 | 1.22 / 1.11 |
| `full-pool` | 1.55 / 1.48 | 1.55 / 1.41 | **1.51**: 1.52 1.51 1.49 | **1.40**: 1.40 1.39 1.40 | 1.49 / 1.37 |
| `quiet` | 2.6 / 2.2 | 2.60 / 1.86 | **2.58**: 2.56 2.58 2.62 | 2.23: 2.26 2.23 2.19 | 2.53 / 2.11 |
| `peak` | 1.41 / 1.34 | 1.45 / 1.38 | 1.43: 1.43 1.43 1.43 | **1.33**: 1.35 1.32 1.33 | 1.42 / 1.34 |
| `chat` | 1.68 / 1.51 | 1.73 / 1.56 | **1.65**: 1.61 1.70 1.65 | **1.46**: 1.38 1.53 1.46 | 1.63 / 1.45 |

`failover` gave longest gaps of 589, 534 and 582 ms. `goodput` over 4,000 requests has not been run.

**The VMs matter.** Two runs of each at `0ae8a0b` gave `slow-peers` 1.33 / 1.22 and 1.30 / 1.21, `far-peers` 1.39 / 1.29
and 1.39 / 1.28, `full-pool` 1.55 / 1.49 and 1.50 / 1.43, `chat` 1.74 / 1.61 and 1.72 / 1.57, and `peak` 1.46 / 1.33 and 1.45 / 1.34. Those were other VMs, on
which `trace-peak` still refused requests. I took the difference for a regression. But side by side on one idle machine and one seed, `0ae8a0b` and
`46d4e22` took 34.7 / 37.8 and 34.8 / 38.5 ms a token at `slow-peers`, and 30.1 / 33.1 both at `full-pool`. With peers, an anchor spends 4.5% of its time outside
passes, of which exports are about 1.7. That is the first place to look for what `peak` and `full-pool` lack.

One run of each, at `46d4e22`:

| | the anchor's own drafter | both together | the mesh, from above |
|---|---|---|---|
| `peak` | 1.31 / 1.29 | 1.37 / 1.30, with a TTFT 10 ms over the rule | 1.43 / 1.33 |
| `quiet` | 2.57 / 2.39 | 2.70 / 2.52 | 2.58 / 2.23 |
| `trace`, 5 a second | 2.67 / 2.18 | | 2.64 / 2.22 |
| `trace`, 14 a second | 2.16 / 1.77 | 2.42 / 1.84 | 2.64 / 2.30 |

| | |
|---|---|
| `peak`, an anchor three times slower | 1.52 / 1.41, with a median TTFT of 413 ms where the rule allows 408 |
| `peak`, half under a schema or penalties | those 1.43 / 1.19, the others 1.34 / 1.20. The run does not count, since the no-peer arm drafts forced tokens |
| 1,500 connections sending the largest drafts | 1.08 / 1.07 times slower |
| 12,000 idle peers, `trusted` streams, fast cost | 1.03 / 1.04 times the no-peer time |
| long prompts from one key, or one patron | no other refused, TTFT under 0.6 s; but **2.7 / 3.1 times slower**, where a patron may cause 1.5 |
| a patron who hangs up | none refused; 1.33 / 1.34 times slower |

With peers, timed alternately against 0.1 on an idle 32-core machine, at `e75cc28`, in ms a token at p50 / p99. Mirroring is 1 to 3% of the loss at `peak`.

| | 0.1 | now |
|---|---|---|
| `peak` | 31.3 / 34.6, 30.8 / 33.6, 30.9 / 34.1 | 32.0 / 36.0, 31.7 / 36.2, 32.6 / 36.3 |
| `quiet` | 8.40 / 10.75, 8.45 / 12.02, 8.60 / 11.64 | 8.55 / 9.85, 8.49 / 10.07, 8.59 / 10.61 |

10,000 simulation seeds pass at `46d4e22`.

## What stood out at 240f09c and 27b6de4
- **Light loads and the fast cost are slower than they were at 702bd48 and 993ebbe**, when each run had a VM to itself. With both kinds of drafts, the p99 speed-up was then 2.36 on `quiet`,
  2.22 on `trace at 14/s` and 2.02 on `quiet, fast`. Peers alone gave 0.97 on `peak, fast`. A rehearsal of `quiet` in virtual time has not changed, so the shared machine is the
  likely cause. But the two versions have not been timed side by side on these loads.
- **Using both kinds of drafts is not always as good as the better kind alone.** It is behind peers alone at p50 on `quiet`, `trace at 14/s` and the replay, and
  on `slow-peers`. It is behind the anchors' own drafts on `sparse`, and at the fast cost.
- **An anchor's own drafts gain less at the peak than an earlier, special-purpose drafter did**, which gave 1.31 at p50 and 1.29 at p99. That one ran only
  with the stand-in, and obeyed neither of the scheduler's hard limits. So the peers' lead over an anchor alone is smaller than these tables suggest.
- **Eight cores are too few for `slow-peers`**, whose 2,400 simulated peers take processor time from the anchors. One run with both kinds of drafts was slower
  than with none. The next table has `slow-peers` on 32 cores.
- **At the fast cost, handling peers takes longer than their drafts save.** The scheduler prices passes, but not the time between them.
- **`trace-peak` is at the limit on the first token**, and several runs are just over it.
- In `pilot` at 993ebbe, every reply was at least a third faster, in every arm that drafts.

## Runs that broke a rule at those commits

|  | seed | arm | rule | found |
| --- | --- | --- | --- | --- |
| trace-peak | 101 | both (the default) | TTFT at p50 | 345.5 ms, at most 342.1 |
| trace-peak | 102 | peers alone | TTFT at p50 | 355.3 ms, at most 348.7 |
| trace-peak | 102 | anchors' own drafts | TTFT at p50 | 362.6 ms, at most 348.7 |
| trace-peak | 102 | both (the default) | TTFT at p50 | 352.3 ms, at most 348.7 |
| trace-peak | 103 | peers alone | TTFT at p50 | 342.0 ms, at most 336.6 |
| peak, fast | 101 | no drafts | as fast as predicted at p50 | 16.5 ms, within a tenth of 14.9 |
| quiet, compute-bound | 101 | no drafts | as fast as predicted at p50 | 1.9 ms, within a tenth of 1.7 |
| all-bad peak, fast | 101 | no drafts | as fast as predicted at p50 | 16.5 ms, within a tenth of 14.9 |
| all-bad quiet, compute-bound | 101 | no drafts | as fast as predicted at p50 | 1.9 ms, within a tenth of 1.7 |
| slow-peers † | 102 | both (the default) | TTFT at p50 | 304.8 ms, at most 170.2 |

## Against earlier versions
Peers alone, in milliseconds a token, timed alternately with 993ebbe on an idle machine with 32 cores. Each is the median of three runs.

| scenario | earlier version | its p50 | its p99 | 993ebbe, p50 | 993ebbe, p99 |
|---|---|---|---|---|---|
| peak | 9f69e83 | 32.2 | 35.7 | 32.2 | 35.5 |
| full-pool | 9f69e83 | 30.3 | 33.5 | 29.9 | 33.1 |
| slow-peers | 9f69e83 | 34.9 | 40.0 | 34.1 | 37.7 |
| peak | 0.1 (4a15a92) | 31.5 | 34.3 | 32.3 | 35.5 |

So the peak with peers alone is still about 3% slower than in 0.1, which did not mirror KV caches.

The first whole version, a3610f1, was timed in the same way against 0462d86, three times each. It served the median stream faster, and the slowest much more slowly.

| version | p50 in each run | p99 in each run |
|---|---|---|
| a3610f1 | 28.6, 28.5, 28.3 | 44.0, 42.3, 43.2 |
| 0462d86 | 32.0, 32.0, 32.1 | 35.4, 35.4, 35.4 |

# Results of version 0.1

## The release
Every scenario at `131e03f`, on fresh seeds, each run on an 8-core VM of its own, with TLS between all nodes. No run is left out, and
no output differed in any. The fixes after that commit act only during faults; the runs after them are further down.

| scenario | floor, p50 / p99 | speed-up at p50 | speed-up at p99 |
|---|---|---|---|
| `peak` | 1.4 / 1.25 | **1.46**: 1.45 1.46 1.44 1.46 1.46 | **1.40**: 1.41 1.40 1.40 1.38 1.37 |
| `full-pool` | 1.5 / 1.4 | **1.56**: 1.57 1.57 1.53 1.56 1.55 | **1.43**: 1.43 1.46 1.42 1.41 1.45 |
| `quiet` | 2.5 / 1.8 | **2.61**: 2.64 2.60 2.60 2.64 2.61 | **1.88**: 2.00 1.75 1.88 1.97 1.55 |
| `chat` | 1.3 / 1.1 | **1.74**: 1.74 1.74 1.75 1.71 1.74 | **1.53**: 1.53 1.55 1.59 1.52 1.51 |
| `peak`, fast cost | 0.97 / 0.95 | **1.16**: 1.16 1.17 1.15 | **1.09**: 1.09 1.09 1.11 |
| `peak`, compute-bound | 0.97 / 0.95 | **0.99**: 0.99 1.00 0.99 | **0.99**: 0.99 0.98 1.01 |
| `quiet`, fast cost | | 1.00 1.00 1.00 | 1.01 1.01 1.01 |
| `quiet`, compute-bound | | 0.98 0.99\* 0.99 | 1.11 1.04\* 0.94 |

\* Does not count: the no-peer arm was over a tenth from what the formula predicts (1.6 ms against 1.8). Nor, for that rule, does one
`all-bad` run of the same setting.

Two of the five `quiet` runs were under the floor at p99, which there is the third slowest of 200 streams.

| | wanted | measured |
|---|---|---|
| no peers, `peak`, ms a token | 45 / 47, within a tenth | 44.7–45.4 / 47.1–47.9 |
| `goodput`, requests a second | 1.6 times | 33.7 against 19.2, 35.3 against 19.2, 36.9 against 20.1: **1.76, 1.84, 1.84** |
| `failover`, the longest gap | 3.5 s | 3.19, 3.11, 3.24, 3.09, 3.40 |
| `failover`, streams that did not move | 1 s | 0.75 in every run |
| a tenth private: those streams | 1.2 times slower | 1.15 at p50 in all three; 1.11, 1.20, 1.14 at p99 |
| a tenth private: the others, at p50 | 1.2 | 1.30, 1.31, 1.31 |
| `all-bad`, six settings, three runs each | 1.2 times slower | at most 1.01 at p50, and 1.03 in the worst 10 s; at most 1.03 at p99, but 1.15 in the run that does not count |
| `fleet-nasty.json`, three runs | 1.2 times slower | 1.03 to 1.05 at p99 |
| the model's thread in passes; the rest of an anchor | 97%; one core | 96.4 to 99.6%; 0.48 at most |

Three more VMs ran `peak` and `failover` at `67546d0`, the last change. `peak` gave 1.46 / 1.39, 1.45 / 1.40 and 1.46 / 1.44. The longest gaps were
**3.54**, which is over the 3.5 s wanted, 3.38 and 3.41; and the last of those runs does not count, since its first token took 1.79 s at p99, against 1.5.

`peak` with peers, timed alternately against the baseline on an idle 32-core machine, in ms a token:

| | p50 | p99 |
|---|---|---|
| `baseline` (`a3610f1`) | 29.0, 29.2, 28.4 | 56.4, 44.8, 44.3 |
| `131e03f` | 31.3, 31.1, 30.5 | **35.9, 34.8, 34.2** |

Everything below is from before the last round of fixes. The sweeps were not run again.

## The first full measurement
Each run had an 8-core VM to itself, and TLS between all nodes. Seeds were fresh, except that five `failover`
and two `chat` runs repeat those on which earlier versions had broken a rule. The VMs differed, and some had
busy hosts; no run of these versions is left out, but for one that could not start. No output differed in any. Most are of `d9a1c3c`. The fixes after it touch only
recovery and admission, so `failover` is given for `29b9482`, `chat` for `1be2728`, and the first three
scenarios have runs from before and after.

| scenario | floor, p50 / p99 | speed-up at p50 | speed-up at p99 |
|---|---|---|---|
| `peak` | 1.4 / 1.25 | **1.45**: 1.44 1.45 1.45 1.43 1.45 1.42 1.45 1.45 | **1.39**: 1.37 1.40 1.43 1.38 1.37 1.39 1.35 1.44 |
| `full-pool` | 1.5 / 1.4 | **1.51**: 1.56 1.56 1.47 1.55 1.42\* 1.53 1.49\* 1.50 | **1.41**: 1.44 1.45 1.34 1.50 1.17\* 1.41 1.32\* 1.41 |
| `quiet` | 2.5 / 1.8 | **2.61**: 2.62 2.63 2.64 2.51 2.59 2.43 2.61 2.60 | **1.94**: 1.93 1.61 1.96 2.01 1.84 1.77 1.95 2.02 |
| `chat` | 1.3 / 1.1 | **1.74**: 1.70 1.75 1.66\* 1.74 1.74 | **1.51**: 1.40 1.57 1.44\* 1.51 1.56 |
| `peak`, fast cost | 0.97 / 0.95 | **1.14**: 1.10 1.15 1.14 | **1.06**: 1.05 1.06 1.08 |
| `peak`, compute-bound | 0.97 / 0.95 | **0.99**: 0.99 0.98 0.99 | **1.04**: 1.06 1.04 0.96 |
| `quiet`, fast cost | | 1.00 | 1.01 |
| `quiet`, compute-bound | | 0.93 0.95 0.95 | 0.82 1.04 1.03 |

\* Does not count: the wait for a first token was 4 to 19 ms over its limit at p50.

`full-pool` is the closest to its floors. Its 2,400 simulated peers share the eight cores with three spinning
anchors, and the slower VMs show it. The goals beyond the floors, a p99 of 1.5 at `peak` and a median of 3 when
`quiet`, were not reached: see [fairness.md](fairness.md) and [trees.md](trees.md). On a compute-bound anchor
with 12 clients a pass takes under 2 ms and no peer is used, yet their mere presence on the same VM cost 5%.

| | wanted | measured |
|---|---|---|
| no peers, `peak`, ms a token | 45 / 47, within a tenth | 45.2–46.1 / 48.0–49.6 |
| `goodput`, requests a second | 1.6 times | 35.3 against 19.2, 35.3 against 20.1, 32.2 against 17.5: **1.84, 1.76, 1.84** |
| `failover`, the longest gap | 3.5 s | 3.44, 3.48, 3.24, 3.34, 3.39, 3.12, 3.20, 3.38 |
| `failover`, streams that did not move | 1 s | 0.75 in every run |
| the bad fifth of the pool | 3% | 31.5 / 34.4 ms with it, 31.4 / 34.4 without (medians of three) |
| a tenth private: those streams | 1.2 times slower | 1.16, 1.17, 1.19 at p50; 1.12 to 1.14 at p99 |
| a tenth private: the others, at p50 | 1.2 | 1.29, 1.29, 1.28 |
| `all-bad`, six settings | 1.2 times slower | at most 1.03 at p99, and 1.02 in the worst 10 s |
| `fleet-nasty.json`, two runs | 1.2 times slower | 1.04 at p99 |
| the model's thread in passes | 97% | 97 to 99.7% on most VMs, and down to 94% on the busiest |
| the rest of an anchor | one core | 0.59 at most |

One `failover` run of the eight does not count: its first token took 1.66 s at p99, against 1.5. Earlier
versions broke that rule in four runs of five, and then two of eight; see [bugs.md](bugs.md).

## Against load
One run each. The last row broke the rule on first tokens from 240 clients up; the mesh did not.

| clients | 1 | 3 | 12 | 48 | 120 | 240 | 400 | 600 |
|---|---|---|---|---|---|---|---|---|
| the mesh, p50 | 2.74 | 2.71 | 2.49 | 2.22 | 1.83 | 1.63 | 1.46 | 1.31 |
| the mesh, p99 | 2.27 | 1.95 | 1.73 | 1.69 | 1.63 | 1.49 | 1.38 | 1.13 |
| drafting for itself, p50 / p99 | 2.52 / 2.22 | 2.45 / 2.10 | 2.24 / 2.04 | 1.94 / 1.77 | 1.64 / 1.54 | 1.44 / 1.34 | 1.32 / 1.25 | 1.24 / 1.16 |

An anchor's own drafter loses at the median everywhere, but wins the p99 at several loads: it has read the
prompt by the time of the first token, and a peer has not.

## Against the pool
At `peak`, p50 / p99, one run each. The last three rows have 600 peers, all honest and alike.

| | | | | | |
|---|---|---|---|---|---|
| peers: 150, 300, 600, 1,200, 2,400 | 1.11 / 1.06 | 1.23 / 1.12 | 1.47 / 1.43 | 1.55 / 1.44 | 1.54 / 1.45 |
| agreement: 0.25, 0.5, 0.64, 0.8, 0.9 | 1.00 / 1.00 | 1.09 / 1.05 | 1.28 / 1.21 | 1.57 / 1.44 | 1.76 / 1.68 |
| round trip: 2, 10, 25, 75, 200 ms | 1.57 / 1.45 | 1.57 / 1.47 | 1.54 / 1.45 | 0.99 / 1.01 | 1.00 / 1.00 |
| tokens a second: 25, 50, 100, 200, 400 | 1.00 / 1.00 | 1.25 / 1.03 | 1.47 / 1.31 | 1.57 / 1.47 | 1.57 / 1.51 |

## Against the baseline, earlier
`peak` with peers, timed alternately on an otherwise idle 32-core machine, in ms a token. The baseline has no TLS.

| | p50 | p99 |
|---|---|---|
| `baseline` (`a3610f1`) | 28.5, 28.7, 28.5 | 53.3, 57.5, 43.1 |
| `52fd91c` | 31.4, 31.2, 31.6 | **34.6, 35.0, 34.7** |

The slowest 1% take a third less time, and the median a tenth more, which is [the trade that was chosen](fairness.md).
When that was first built, with no TLS, the figures were 30.8–31.3 and 34.0–34.1, so everything since has cost about 1 to 2%.

An earlier comparison, of `392b2f1`, ran four scenarios at once on a machine whose host was taking away 15 to 25% of its
time. It shows what contention does:

| p50 / p99, medians of three | `baseline` | `392b2f1` |
|---|---|---|
| `peak` | 29.9 / 45.3 | 33.9 / 37.5 |
| `full-pool` | 30.7 / 40.6 | 32.1 / 37.8 |
| `quiet` | 12.1 / 15.2 | 9.2 / 14.5 |
| `failover`, the longest gap | 5.9 to 6.5 s | 3.5 to 3.7 s |

## Several benchmarks on one machine
Measuring every scenario again was thought to need about 65 core-hours, with a VM for each run. To save time, each arm was run by itself, five to eight at once on one machine
of 32 cores, and the arms were joined with `bench --from`. Costs, fleets and workloads were unchanged. In 86 minutes that covered 19 of the 27 settings, and no search for `goodput`.

We guessed that a machine which was five sixths busy would not disturb the figures. That held for `peak`, whose p99 speed-up with both kinds of drafts was 1.34 against 1.33.
It may not have held for short passes: `quiet` gave 2.14 against 2.36, and at the fast cost 1.25 against 2.02. A rehearsal of `quiet` gave 2.39, and 2.31 at 7a2eb1f. But a rehearsal
does not include the machine's delays, and the code had changed too, so the cause is not known. Those loads should be timed against 702bd48, one run at a time.

## Tables that the manual had for earlier schedulers

Each figure is one run of `draftmesh bench SCENARIO --arm ARM --seed 202` at 9865aaa4, alternated with the same run at 5c974819. Up to five ran at once on a 32-core EPYC, each on four to eight cores of its own.
No output differed, and every arm kept [the rule on first tokens](../docs/benchmark.md#when-a-run-counts). `private` and `full-pool` are compared with the run of `peak` that had no drafts.

| scenario | who drafts | TPOT at p99, ms | speed-up at p99 | the same at 5c974819 | speed-up at p50 | the same at 5c974819 | TTFT at p50, ms |
|---|---|---|---|---|---|---|---|
| `peak` | no one | 48.7 | | | | | 99 |
| `peak` | peers | 37.3 | 1.31 | 1.24 | 1.39 | 1.34 | 133 |
| `peak` | anchors | 39.7 | 1.23 | 1.05 | 1.28 | 1.14 | 162 |
| `peak` | both | 37.2 | 1.31 | 1.20 | 1.40 | 1.30 | 132 |
| `private`, 10% | both | 37.5 | 1.30 | 1.14 | 1.38 | 1.28 | 143 |
| `full-pool` | peers | 35.7 | 1.36 | 1.32 | 1.44 | 1.44 | 141 |
| `trace-peak` | no one | 106.6 | | | | | 236 |
| `trace-peak` | peers | 88.8 | 1.20 | 1.16 | 1.24 | 1.33 | 305 |
| `quiet` | no one | 22.8 | | | | | 56 |
| `quiet` | both | 9.4 | 2.42 | 2.28 | 2.63 | 2.48 | 60 |
| `peak`, fast cost | no one | 17.5 | | | | | 49 |
| `peak`, fast cost | peers | 18.7 | 0.94 | 0.94 | 1.00 | 1.02 | 103 |
| `peak`, fast cost | anchors | 15.3 | 1.14 | 0.99 | 1.19 | 1.06 | 74 |
| `peak`, fast cost | both | 16.8 | 1.04 | 0.94 | 1.09 | 1.01 | 88 |

- The runs at the fast cost do not count, because the arm with no drafts was just over a tenth slower than predicted, at both commits.
- At that cost the default is 10% slower than the anchors' own drafts alone. Handling peers lengthens the time between passes, which the scheduler does not price.
- In `goodput`, peers alone missed the limit of 40 ms at 34 requests a second, with 56 ms at p99, against 67 at 5c974819. No search for the highest rate was run.

`rush` was run once, with seed 201, at 45a3e018, which had a `tolerance` of 0.14:

| who drafts | TPOT at p50, ms | TPOT at p99, ms | TTFT at p50, ms |
|---|---|---|---|
| no one | 66.0 | 76.1 | 139 |
| anchors | 36.7 | 43.3 | 192 |
| peers | 23.6 | 30.0 | 141 |
| both | 23.6 | 30.2 | 138 |

## Other scenarios

These tables and charts are from builds with an earlier scheduler, and have not been measured again.
Each cell is the median of three seeds, with the range in brackets. No output differed in any run. `scripts/results` lists the runs and makes the tables.
Rows marked † are from 993ebbe, with an 8-core VM for each run. The rest are from 240f09c and 27b6de4, on 32 cores that ran five to eight benchmarks at once.

- Eight cores are too few for the 2,400 simulated peers of `slow-peers`.
- Five of the nine drafting runs of `trace-peak` just broke [the rule on first tokens](../docs/benchmark.md#when-a-run-counts), and one of `slow-peers` did by 135 ms. At the fast and compute-bound costs,
  two runs with no drafts were just over a tenth slower than predicted.

### Speed-up in TPOT at p99

|  | no drafts, ms | anchors' own drafts | peers alone | both (the default) |
| --- | --- | --- | --- | --- |
| full-pool | 48.2 (48.2–48.4) | 1.16 (1.15–1.17) | 1.43 (1.43–1.47) | 1.43 (1.41–1.46) |
| quiet | 23.1 (22.8–23.2) | 2.15 (2.12–2.16) | 2.16 (2.15–2.31) | 2.14 (2.12–2.18) |
| chat | 65.0 (63.8–65.3) | 1.25 (1.24–1.26) | 1.60 (1.60–1.61) | 1.59 (1.58–1.61) |
| trace at 5/s | 33.7 (31.5–35.9) | 1.95 (1.88–1.99) | 2.03 (2.01–2.19) | 2.06 (1.94–2.20) |
| trace at 14/s | 64.1 (57.9–74.5) | 1.85 (1.79–1.87) | 2.26 (2.07–2.36) | 2.07 (2.04–2.20) |
| replay at 14/s † | 69.7 (65.0–74.5) | 1.57 (1.38–1.86) | 2.53 (2.39–2.66) | 2.45 (2.20–2.67) |
| trace-peak | 102.2 (101.7–110.0) | 1.12 (1.09–1.16) | 1.23 (1.23–1.31) | 1.24 (1.21–1.30) |
| shared † | 63.3 (63.0–63.5) | 1.20 (1.20–1.21) | 1.36 (1.35–1.36) | 1.35 (1.35–1.36) |
| private, 2% | 48.2 (48.1–48.4) | 1.16 (1.14–1.16) | 1.23 (1.22–1.23) | 1.30 (1.28–1.32) |
| private, 10% | 47.9 (47.9–47.9) | 1.16 (1.16–1.16) | 1.21 (1.20–1.21) | 1.27 (1.23–1.28) |
| sparse | 22.6 (22.4–23.1) | 2.18 (2.15–2.21) | 1.91 (1.77–1.92) | 2.08 (2.06–2.16) |
| pilot | 21.7 (21.7–21.8) | 2.53 (2.52–2.55) | 1.45 (1.44–1.47) | 2.49 (2.47–2.53) |
| far-peers † | 47.9 (47.5–48.1) | 1.15 (1.15–1.15) | 1.28 (1.28–1.29) | 1.28 (1.28–1.29) |
| slow-peers † | 47.7 (47.5–47.8) | 1.14 (1.14–1.16) | 1.17 (1.17–1.22) | 1.13 (0.88–1.14) |
| quiet, fast | 7.9 (7.9–8.1) | 2.01 (1.99–2.01) | 1.03 (1.02–1.03) | 1.25 (1.19–1.93) |
| peak, compute-bound | 50.6 (50.3–51.6) | 1.00 (0.99–1.01) | 1.00 (0.99–1.00) | 1.01 (1.00–1.01) |
| quiet, compute-bound | 3.2 (3.0–3.3) | 0.99 (0.96–0.99) | 1.04 (1.03–1.11) | 1.07 (1.00–1.08) |
| all-bad peak, reference † | 47.6 (47.4–47.6) | 1.15 (1.14–1.16) | 1.00 (0.99–1.00) | 1.15 (1.14–1.15) |
| all-bad quiet, reference | 23.1 (22.8–23.2) | 2.15 (2.12–2.16) | 1.01 (1.00–1.02) | 2.16 (2.15–2.21) |
| all-bad peak, fast | 16.9 (16.4–17.5) | 1.02 (0.99–1.07) | 0.99 (0.95–1.00) | 1.05 (1.00–1.08) |
| all-bad quiet, fast | 7.9 (7.9–8.1) | 2.01 (1.99–2.01) | 1.01 (1.00–1.01) | 2.02 (1.99–2.02) |
| all-bad peak, compute-bound † | 51.3 (50.5–51.4) | 1.02 (1.01–1.02) | 1.00 (1.00–1.02) | 1.00 (1.00–1.01) |
| all-bad quiet, compute-bound | 3.2 (3.0–3.3) | 0.99 (0.96–0.99) | 1.06 (0.97–1.08) | 1.03 (1.03–1.04) |

### Speed-up in TPOT at p50

|  | no drafts, ms | anchors' own drafts | peers alone | both (the default) |
| --- | --- | --- | --- | --- |
| full-pool | 46.6 (46.3–46.7) | 1.22 (1.22–1.23) | 1.53 (1.52–1.56) | 1.52 (1.52–1.55) |
| quiet | 22.4 (22.4–22.5) | 2.30 (2.29–2.35) | 2.46 (2.43–2.53) | 2.35 (2.34–2.38) |
| chat | 62.5 (62.2–63.4) | 1.35 (1.34–1.35) | 1.72 (1.71–1.73) | 1.71 (1.71–1.72) |
| trace at 5/s | 26.8 (26.8–27.1) | 2.36 (2.32–2.40) | 2.51 (2.48–2.53) | 2.54 (2.47–2.54) |
| trace at 14/s | 45.6 (44.1–47.5) | 2.04 (2.01–2.06) | 2.57 (2.56–2.64) | 2.42 (2.36–2.55) |
| replay at 14/s † | 52.0 (46.0–52.3) | 2.05 (1.98–2.06) | 2.74 (2.66–2.75) | 2.64 (2.59–2.65) |
| trace-peak | 92.2 (91.1–94.2) | 1.21 (1.21–1.22) | 1.35 (1.33–1.35) | 1.35 (1.35–1.36) |
| shared † | 61.5 (61.4–61.6) | 1.28 (1.28–1.29) | 1.47 (1.46–1.48) | 1.48 (1.47–1.49) |
| private, 2% | 46.5 (46.4–46.7) | 1.23 (1.22–1.23) | 1.31 (1.30–1.31) | 1.42 (1.41–1.42) |
| private, 10% | 46.0 (46.0–46.3) | 1.23 (1.23–1.24) | 1.30 (1.30–1.31) | 1.41 (1.38–1.41) |
| sparse | 22.3 (22.1–22.4) | 2.36 (2.35–2.37) | 2.13 (2.13–2.16) | 2.33 (2.29–2.35) |
| pilot | 21.6 (21.6–21.6) | 2.89 (2.87–2.91) | 1.82 (1.80–1.85) | 2.87 (2.87–2.90) |
| far-peers † | 46.1 (46.0–46.2) | 1.23 (1.22–1.24) | 1.37 (1.36–1.38) | 1.36 (1.35–1.37) |
| slow-peers † | 46.1 (46.1–46.3) | 1.24 (1.23–1.24) | 1.25 (1.23–1.28) | 1.21 (0.99–1.21) |
| quiet, fast | 7.7 (7.7–7.7) | 2.19 (2.14–2.26) | 1.07 (1.06–1.07) | 2.08 (2.08–2.13) |
| peak, compute-bound | 46.1 (45.9–46.3) | 1.00 (1.00–1.00) | 1.00 (0.99–1.00) | 1.00 (0.99–1.00) |
| quiet, compute-bound | 1.9 (1.8–1.9) | 0.94 (0.93–0.95) | 1.05 (1.02–1.07) | 0.98 (0.95–1.00) |
| all-bad peak, reference † | 46.0 (46.0–46.2) | 1.23 (1.22–1.24) | 1.00 (1.00–1.00) | 1.22 (1.22–1.23) |
| all-bad quiet, reference | 22.4 (22.4–22.5) | 2.30 (2.29–2.35) | 1.00 (1.00–1.01) | 2.35 (2.32–2.37) |
| all-bad peak, fast | 16.3 (15.9–16.5) | 1.10 (1.09–1.14) | 0.99 (0.95–0.99) | 1.14 (1.10–1.16) |
| all-bad quiet, fast | 7.7 (7.7–7.7) | 2.19 (2.14–2.26) | 1.01 (1.00–1.01) | 2.21 (2.15–2.21) |
| all-bad peak, compute-bound † | 46.2 (45.9–46.2) | 1.00 (1.00–1.00) | 1.00 (1.00–1.00) | 1.00 (1.00–1.00) |
| all-bad quiet, compute-bound | 1.9 (1.8–1.9) | 0.94 (0.93–0.95) | 1.00 (0.99–1.05) | 0.95 (0.94–0.98) |

### TTFT at p50, in ms

|  | no drafts | anchors' own drafts | peers alone | both (the default) |
| --- | --- | --- | --- | --- |
| full-pool | 98 (97–98) | 154 (149–159) | 146 (140–146) | 145 (142–147) |
| quiet | 56 (54–57) | 55 (54–61) | 69 (60–78) | 78 (75–83) |
| chat | 125 (124–125) | 158 (155–162) | 186 (186–188) | 187 (187–188) |
| trace at 5/s | 151 (144–153) | 139 (139–142) | 163 (153–165) | 144 (143–151) |
| trace at 14/s | 173 (165–178) | 211 (207–211) | 186 (178–195) | 188 (185–198) |
| replay at 14/s † | 167 (160–168) | 206 (199–210) | 174 (164–177) | 180 (171–184) |
| trace-peak | 228 (224–232) | 340 (332–363) | 342 (332–355) | 346 (336–352) |
| shared † | 121 (121–121) | 168 (167–175) | 164 (162–164) | 161 (160–167) |
| private, 2% | 96 (96–97) | 136 (132–136) | 141 (138–142) | 142 (138–142) |
| private, 10% | 95 (94–96) | 127 (125–127) | 138 (138–139) | 140 (140–152) |
| sparse | 56 (52–57) | 53 (52–58) | 59 (55–60) | 54 (51–58) |
| pilot | 41 (41–45) | 41 (40–43) | 42 (39–42) | 42 (41–43) |
| far-peers † | 95 (95–95) | 125 (123–134) | 128 (127–136) | 130 (129–133) |
| slow-peers † | 96 (95–96) | 125 (121–136) | 161 (144–166) | 169 (139–305) |
| quiet, fast | 26 (26–26) | 28 (27–28) | 27 (27–30) | 29 (29–29) |
| peak, compute-bound | 129 (129–131) | 131 (127–131) | 131 (129–133) | 132 (129–132) |
| quiet, compute-bound | 63 (63–64) | 60 (60–65) | 61 (60–61) | 60 (60–61) |
| all-bad peak, reference † | 94 (94–95) | 130 (123–138) | 96 (95–97) | 145 (133–147) |
| all-bad quiet, reference | 56 (54–57) | 55 (54–61) | 55 (54–56) | 53 (50–58) |
| all-bad peak, fast | 47 (38–50) | 74 (73–75) | 52 (47–54) | 73 (70–73) |
| all-bad quiet, fast | 26 (26–26) | 28 (27–28) | 27 (26–27) | 28 (27–29) |
| all-bad peak, compute-bound † | 130 (130–131) | 128 (127–132) | 131 (130–133) | 134 (129–135) |
| all-bad quiet, compute-bound | 63 (63–64) | 60 (60–65) | 61 (59–65) | 61 (60–64) |

### Goodput, in requests a second

|  | no drafts | anchors' own drafts | peers alone | both (the default) |
| --- | --- | --- | --- | --- |
| goodput † | 18.3 (17.5–19.2) | 26.9 (25.7–26.9) | 32.2 (30.8–33.7) | 32.2 (30.8–32.2) |

### The longest gap when an anchor is killed, in ms

|  | no drafts | anchors' own drafts | peers alone | both (the default) |
| --- | --- | --- | --- | --- |
| failover † | 475 (458–525) | 656 (623–739) | 601 (554–793) | 577 (569–747) |

## Limiting how many peers read a reply
With `peers_per_reply`, a stream that loses its last allowed peer gets no other. These are TPOTs in ms with peers alone, at 993ebbe (702bd48 for the last row).
By default the anchor would draft for such a stream itself, which was not measured.

| limit | peak, p50 | peak, p99 | quiet, p50 | quiet, p99 |
|---|---|---|---|---|
| 1 | 38.1 | 52.4 | 13.7 | 22.6 |
| 2 | 37.0 | 50.2 | 10.6 | 21.3 |
| 4 | 34.6 | 44.7 | 9.5 | 20.5 |
| none | 32.4 | 36.0 | 8.7 | 9.9 |
