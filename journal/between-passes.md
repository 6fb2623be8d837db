# The time between passes

## The problem
At the fast cost, the model had been measured to be in passes for only 70% of the time with peers, against 89% without.

## Where the time goes
The pass loop was timed step by step, in `draftmesh bench peak --cost fast --arm mesh`. The whole cluster and its clients had 8 cores of a busy Zen 5, three of which the models kept spinning. A pass took 17 ms.

| step | ms a pass | the model waits |
|---|---|---|
| from the end of the pass until the loop runs | 1.1 | yes |
| advancing the streams | 0.85 | yes |
| peers' drafts that arrived meanwhile | 0.35 | yes |
| planning | 0.75 | yes |
| scoring peers and renewing their jobs | 2.0 | no |
| maintenance | 0.5, rising to 1.8 | if a pass ends during it |

So the first guess was wrong. Peers' messages were already handled during passes, and only a ninth of the gap was theirs. They cost time indirectly: the loop shared the runtime's threads, and their caches, with 200 connections.

Maintenance grew because it asked the ledger about every stream in the prefix cache, ten times a second. Each question took the ledger's lock and verified its checksum.

## What each change gained
| change | before | after |
|---|---|---|
| one lock for all those streams: maintenance, in ms a pass, late in a run | 1.4 to 1.8 | 0.6 to 0.7 |
| a thread for the loop: p50 in ms, three seeds, alternated | 16.9, 16.3, 16.5 | 16.3, 16.1, 16.1 |
| the same at p99 | 18.7, 18.0, 18.7 | 17.9, 17.4, 18.0 |

On its own thread the loop's work took a fifth to a half less time. Its wait to be woken fell only to 0.8 ms, since those cores were oversubscribed.

## The 70% needs a machine that is short of cores
With 12 cores of an otherwise idle Zen 3, d5a60263, which has neither change, was in passes for 88 to 92% of the time with peers, and 91 to 93% without. Exporting KV blocks takes about 4% more in both arms.
A comparison with the changes on that machine was spoiled, because only their runs had three other clusters beside them. Those gave 84 to 89% and 89 to 92%.

## A second look, with the anchor's own drafts too
At the fast cost, peers alone still gave 0.93 at p99, and the default was 14% behind own drafts. The loop was timed again on a Zen 3 VM, with three clusters side by side on ten cores each.
The branches `planning-trial1` and `planning-trial2` have the timers and every variant. Each figure is one run of `peak --cost fast` with seed 11, so 1% at p50 and 3% at p99 are noise.

**The floor** is the export of KV blocks, which runs on the model's thread while the loop plans. At 3 µs a token, that is about 0.9 ms a pass with peers alone, and 1.8 with own drafts, whose passes hold more tokens.

| ms a pass, at first | no drafts | peers | own drafts | both |
|---|---|---|---|---|
| advancing the streams, and the append | 0.6 | 0.9 | 1.3 | 1.4 |
| events that arrived meanwhile | 0.0 | 0.8 | 0.0 | 0.4 |
| planning three draft passes, and declining a fourth | | 0.1 | 3.2 | 3.6 |
| planning the pass | 0.6 | 0.9 | 1.0 | 1.2 |
| handing over between the threads, and what is left of the exports | 0.4 | 2.1 | 1.4 | 3.0 |
| all the time between passes | 1.6 | 4.8 | 6.9 | 9.7 |
| a whole round | 16.5 | 22.0 | 38.7 | 40.0 |

| change | arm | p50 before, ms | p50 after | p99 before | p99 after | wait before | wait after | kept |
|---|---|---|---|---|---|---|---|---|
| keep offers between draft passes, queue only those that could pay, and ask no grammar of streams that have none | own | 13.8 | 13.5 | 15.2 | 15.1 | 6.9 | 6.1 | yes |
| the same | both | 15.2 | 14.8 | 16.3 | 15.8 | 9.7 | 8.8 | yes |
| the same | peers | 16.4 | 16.4 | 18.1 | 18.2 | 4.8 | 4.8 | yes |
| mimalloc for an anchor's small blocks | peers | 15.8 | 15.1 | 17.4 | 16.6 | 4.0 | 3.0 | yes |
| the same, with 9% steal time | own | 13.4 | 13.1 | 14.4 | 13.9 | 5.2 | 4.4 | yes |
| mimalloc and two worker threads for the simulated clients and peers | peers | 15.1 | 14.6 | 16.6 | 16.2 | 3.0 | 2.5 | only mimalloc |
| no teams while own drafts outrun peers, with that state forced | both | 14.8 | 14.0 | 15.8 | 15.0 | 8.8 | 6.9 | yes |
| that, and at most 8 trials | both | 14.0 | 14.0 | 15.0 | 15.2 | 6.9 | 6.7 | no |
| add 1 ms to a draft pass's price, which leaves two a round | own | 13.1 | 12.9 | 13.9 | 13.7 | 4.4 | 3.4 | yes, as the measured wait |
| two worker threads for an anchor | peers | 15.1 | 14.9 | 16.6 | 16.3 | 3.0 | 2.7 | no |
| the model's thread spins, and does not yield | peers | 15.1 | 14.8 | 16.6 | 16.3 | 3.0 | 2.9 | no |
| a time slice of 0.5 ms for the loop | peers | 15.1 | 15.3 | 16.6 | 16.8 | 3.0 | 3.0 | no |
| sixteen cores, and not ten | peers | 16.4 | 14.2 | 18.2 | 15.7 | 4.8 | 2.1 | |
| the same | both | 14.8 | 13.7 | 15.8 | 14.8 | 8.8 | 6.3 | |

- **The allocator took about two fifths of the loop's work.** Drafts, plans and outcomes are small blocks that one thread makes and another frees, and an anchor has only four of glibc's arenas, to bound its memory. Blocks over 64 KiB stay with glibc.
  So does all of a gateway's memory, since its limits were checked with that allocator. At the reference cost, mimalloc in every process took the p99 with peers from 35.6 to 34.9 ms.
  It was first built with `no_thp`, to keep anchors small. That turns huge pages off for the whole process, a real model's weights included, so a test now forbids it. With huge pages, though, mimalloc did not return freed memory, so the option is set after it has started.
- **Shedding peers had shed almost nothing.** Only twelve streams were served, but 126 jobs were renewed in each pass, because those streams took the idle peers as teams. It is now 50 to 60, with the trials.
- **Most of the loss with peers alone was the benchmark's own.** Simulated peers all answer near the end of a pass, on the cores that the loop must then wake on. Taking in their messages was a sixth of the wait, so they were not batched.

## A nearer tail
A stream counted as behind from 1.1 times the typical TPOT. With own drafts the p99 is only 1.06 times the median, so no stream was ever favoured. The tail is now the TPOT of the slowest tenth, between 1.03 and 1.1 times the typical one.
These are rehearsals with one anchor, as means of two or three seeds.

| load | p50 before, ms | p50 after | p99 before | p99 after | kept |
|---|---|---|---|---|---|
| `peak`, own drafts | 35.7 | 35.8 | 37.8 | 37.3 | yes |
| `peak`, peers | 31.2 | 31.6 | 34.3 | 33.8 | no: timed from the request, the p99 rose from 34.6 to 35.4 |
| `full-pool`, peers | 30.0 | 30.4 | 32.1 | 32.3 | no |
| a tenth private, both | 34.2 | 34.5 | 37.9 | 37.3 | only where own drafts give most tokens |

0213dbc1 uses it for every load. For `peak` and `full-pool` with peers, twelve other settings of the weights, the prefill's chunks, the price of messages and the time that peers hold a draft each gained under 1%.
With no time at all for planning, a rehearsal of `peak` gains only 1%, so the loop cannot give `full-pool` the 5% that it lacks.

## Not built
- **Planning on the model's thread** would save the wake-up. But exports could then no longer run during the planning, and they take as long.
- **Planning before the pass has ended** would gain only with the stand-in, whose logits are ready before its cost has been paid. A real model has no such time.

## A third look, for 0.5
At the reference cost, `peak` with peers spends [3.6% of its time](where-the-time-goes-in-0.5.md) between passes. **We aimed to remove all of that but the exports, which are 2.2 points, and removed only 0.1 to 0.2.** That is too little to show in TPOT.

These are the loop's steps in ms a pass, as means over three runs on a quiet 32-core Zen 3 VM. The cluster had 10 cores with peers, and 6 without. Gaps of over 6 ms are left out.

| step | no peers | both (the default) |
|---|---|---|
| from the end of the pass until the loop runs | 0.21 | 0.19 |
| advancing the streams | 0.46 | 0.60 |
| prompt lookup | | 0.14 |
| the append, and the metrics | 0.12 | 0.12 |
| events that arrived meanwhile | 0.01 | 0.09 |
| considering a draft pass, which includes gathering the offers | | 0.65 |
| planning the pass | 0.35 | 0.75 |
| **all the loop's work** | **1.16** | **2.54** |
| the exports, which run meanwhile | 0.82 | 1.59 |
| **all the time between passes** | **1.41** | **2.76** |

So the loop takes longer than the exports, and even a loop that took no time would save only 1.2 ms of 68. Its profile is flat: the costliest function takes a tenth of those steps.

Four variants then ran side by side with peers, on eight cores each, which they changed in each of three rounds. That is fewer cores than above, so all of them waited longer.

| variant | the loop's work, ms | between passes, % | kept |
|---|---|---|---|
| as it was | 2.47, 2.41, 2.58 | 4.8, 4.8, 5.1 | |
| fewer allocations, one search for a stream's best tree, and a vectorised lookup | 2.40, 2.38, 2.41 | 4.6, 4.6, 4.9 | all but the lookup |
| that, and a discarded plan 3.5 ms before the pass should end, to warm the processor's caches | 2.53, 2.41, 2.47 | 5.0, 4.7, 5.2 | no |
| that, and the loop polls from then on instead of sleeping | 2.35, 2.33, 2.42 | 4.6, 4.8, 4.8 | no |

What was kept changes no decision: three rehearsals gave the same figures to the last digit.

- **The wrong guess was that the loop waits for memory,** since it has slept for most of a pass. With warm caches, advancing took an eighth less at the median, and planning the pass took as long as before.
- **Polling cut the median wake-up from 62 µs to 7,** but the mean only from 250 to 160, and it took a core from the rest of the cluster.
- **The vectorised lookup** was twice as fast by itself, and saved only 6 µs in an anchor.

What is left is the scheduler's own arithmetic. By the profile, it chooses a pass's drafts three or four times: once to price a draft pass, and then for each number of resting streams that it tries.
Considering a draft pass only now and then, after many have been declined, should save about 0.25 ms. That would change decisions, and was not tried.

## What interrupts a real anchor's passes
Rehearsals charge a real anchor [0.13 ms for each message](real-teams.md#what-each-change-gains) of a peer, which comes to 2.4% of the evening. That price had only been estimated, so we measured it before trying to lower it.

The `passes` example ran eight layers of Qwen3-30B-A3B's shape on eight cores of the same VM, with 32 streams and two draft tokens each. A pass took 93 to 110 ms.
Stand-in clusters slept through passes as long as the evening's, with 96 clients and 144 peers or none. After every five passes, another of their anchors, or none, was moved onto the example's cores, in a shuffled order.

| beside an anchor with | passes were longer by, in three runs | the ledger's and the links' threads, ms a second | the peers' thread and the loop, ms a second |
|---|---|---|---|
| no peers | 5.6%, 1.7%, 3.7% | 146 | 6 |
| peers, which sent it about 360 drafts a second | 4.7%, 2.9%, 4.1% | 144 | 52 |
| those, and one worker thread instead of eight | 5.0%, 2.9%, 3.1% | 114 | 51 |
| those, and `SCHED_BATCH` | 4.7%, 1.7%, 2.6% | 125 | 50 |

Each percentage has a standard error of about one point.

**The peers added 0.2 ± 0.8 points, where 0.13 ms a draft would have added 4.7.** A draft, with its share of the jobs, does take 0.13 ms of one core. But the other seven go on working, which predicts 0.6 points.
So we left the handling of messages as it was. These messages crossed the loopback device, and a network card's interrupts would add to their cost. The prices in the scheduler and in rehearsals were not changed.

**The ledger costs a real anchor more than its peers do:** about 3.7% of its passes, with peers or without. Its threads wake 1,700 times a second, even when a pass takes most of a second.
Each anchor commits a heartbeat every 75 ms, and Raft sends its own every 30. No one function stands out, and the log's writes are a tenth. Fewer heartbeats would slow every failover, so we did not try them.
Neither one worker thread nor `SCHED_BATCH` gained enough to measure.
