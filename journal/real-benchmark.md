# The real benchmark

**The problem.** Every figure for drafts on a real model came from a small model that had been widened, timed by scripts with a client and statistics of their own. A real family of models could now be had.
[The manual](../docs/real-benchmark.md) has the method and the figures.

## The design
It is a command of the lab, so that it shares the client, the percentiles, the rule on first tokens and the oracle. A rival is any command that serves the API.

At 128 streams the longest reply takes six minutes from a rival, so waiting for a fixed set of requests was too slow. Timing the parts of replies inside a window would have counted the
first tokens of young replies, before any peer is ready, as if they were whole replies. A trial instead counts the replies that end in a window. The window is a number of tokens, so every side's contexts grow alike.
**The runs so far were short**, so most of their replies were the clients' first, cut ones, and their p99 means little.

## The rivals
llama.cpp's source could not be had on this machine, so it was not built and **not timed**. Its flags and its stream were tried against conda-forge's build, which has no vector kernels.

OpenVINO's settings were compared at 16 clients on the Zen 5, in one or two short runs each. The figures are output tokens a second.

| weights | its default | inputs in groups of 128 | of 512 | of a token | not rounded | of a token, with f32 |
|---|---|---|---|---|---|---|
| int8 | 178 to 197 | 242 | | 146 | 140 | 85 |
| int8, symmetric | 181 | 228 | 188 | | | |
| int4 | 179 | 198 to 237 | | | | |
| int4, symmetric | | 212 | | | | |

At one client, int8 took 39 ms, 37 to 41 with the 135M's drafts, and 33 with prompt lookup. int4 took 25, and 33 with drafts. Its drafting was not tried at higher loads, nor int4 at 128 clients.

## The targets
| ratio | target | Zen 5 | Zen 3, AVX2 |
|---|---|---|---|
| no drafts against OpenVINO, 1 stream | 1.0 | 1.07 | 1.2 |
| the same, 32 streams | 2.0 | 1.75 | 2.5, at 8 streams |
| the same, 128 streams | 2.0 | 1.85 | |
| prefill against OpenVINO | 2.5 | 1.4 | 2.8 |
| an accepted draft token's cost, against a decoded one's | 0.45 | 0.63 to 0.68 | |
| peers over no drafts, 128 streams, with the 360M | 1.5 | 0.86 | |
| the default over no drafts, 1 stream | 1.6 | 1.3 to 1.8 | 1.0 to 1.35 |
| the same, 8 streams | 1.5 | 1.0, with the 360M | 0.5, with peers on its machine |
| the same, 32 streams, with the 360M | 1.35 | 1.06 | |

d5a60263 took 143 ms at 32 clients, in one run. The Zen 5's figure for one stream is from two rounds with six cores for the anchor and two for a peer. Peers alone gave 1.6, 0.6 and 0.8 there, as the machine's load varied.
In the last two of those the peer supplied almost no token.

The mesh's targets rest on a cheap draft token. Without AMX, a decoded token of the 1.7B costs 1.2 ms, and a draft token or a prompt's 0.8. So with prefill, perfect and free drafts would give only about 1.3 at 128 streams.

## The question for a cluster
**Do real peers, which share no core or memory bus with the anchor, speed up 32 and 128 streams, and does `predict` say by how much?**
One machine of 32 cores has room for 12 peers beside an anchor, and 128 streams need 128 or more. The smallest cluster that answers it has one VM of 8 cores
for each load's anchor, and two cores for each peer. Only 1 GiB could be copied to those VMs, and the 1.7B's file has 1.6. So the target there is SmolLM2-360M-Instruct.

**They did not.** Two clusters of about 400 cores took 127 core-hours. The first ran an earlier scheduler, for one round.

| clients | cluster | no drafts, ms | peers alone, ms | both, ms | accepted in a pass, with peers alone |
|---|---|---|---|---|---|
| 8 | first | 13.8 | 13.9 | 13.8 | 1.2 |
| 32 | first | 36 | 44 | 37 | 25 |
| 128 | first | 115 | 118 | 108 | 34 |
| 8 | second | 16 to 39 | 14 to 25 | 23 to 26 | 0.9 to 3.3 |
| 32 | second | 30 | 32 | 28 | 30 |
| 128 | second | 125 | 145 | 147 | 0.9 |

The second was ended before its third round, because of what it had shown:

- One anchor with no peers aborted, on a time that was not a number. A rehearsal hit the same error in the cost model, which was then mended.
- At 128 streams hardly any draft was verified. Between the two clusters the scheduler's margin for promise 4 had been widened, which is the likely cause.
- Honest peers on idle VMs were quarantined for sending no usable drafts, 176 times in the first cluster and at least 87 in the second. That is not mended.

## The release's run
It had 44 minutes on an idle machine, and was planned for a Zen 5. The machine was a Zen 3, on which OpenVINO is three times slower. So only two of three rounds ran, and OpenVINO's trial at 128 clients was cut off.
The 135M could not be downloaded there, so no arm with drafts ran, and no time was left for `predict` or the 8B. [The manual](real-benchmark.md#without-drafts) has what was measured.
In one round at 32 clients OpenVINO's int4 took 481 ms, and its int8 457. At 8 clients the two were within 3%. With prompt lookup, one client of int4 took 77 and 81 ms.
No request was refused at any load, so the 429 at 32 clients has not come back since admission was changed.

On the busy Zen 5, a development build of c5090a8e took 17.4 and 30.6 ms for one client with no drafts, and 14.2 and 14.9 with its own. Each of those is a single reply.

## Figures that the manual no longer has
They are from earlier commits. These are the 1.7B on the busy Zen 5, in three short rounds. In two of our rounds at 32 clients, one request got 429.

| | TPOT at 1 client, ms | at 32, ms | at 128, ms | TTFT at 32, ms | at 128, ms | prefill, tokens a second | memory at 128, GiB |
|---|---|---|---|---|---|---|---|
| draftmesh | 26 | 76 | 255 | 328 | 556 | 1,000 | 10.9 |
| OpenVINO, int8 | 35 | 137 | 473 | 408 | 655 | 710 | 9.6 |
| OpenVINO, int4 | 28 | 132 | | 400 | | 640 | |

These are Llama 3.1 8B's shape with random weights, on the same machine. Its passes were timed once, at 440 tokens of context, and it prefilled 330 tokens a second.
The rest is from `predict`, for a 1B that is right 68% of the time, and one peer of four threads for each stream.

| streams | 1 | 8 | 16 | 32 | 128 |
|---|---|---|---|---|---|
| a pass of decoding, ms | 67 | 90 | 90 | 134 | |
| TPOT with no drafts, ms | 68 | 100 | 115 | 184 | 608 |
| speed-up from own drafts | 1.79 | 1.36 | 1.00 | 0.95 | 0.94 |
| speed-up from both | 1.79 | 1.66 | 1.21 | 1.08 | 1.04 |

These are each round's TPOT in ms for the 360M at 2a14e3d3, with peers on other VMs. That commit's evening took 114 ms with drafts, and 134 and 120 without.

| clients | no drafts | own drafts | peers alone | both |
|---|---|---|---|---|
| 1 | 7.7, 7.7, 9.3 | 7.9, 8.2, 8.3 | 6.5, 7.0, 7.1 | 6.5, 7.0, 6.3 |
| 8 | 11.5, 13.1, 12.8 | 11.9, 11.5, 11.3 | 10.5, 10.4, 10.5 | 11.4, 10.2, 10.2 |
| 32 | 23.6, 21.9, 21.4 | 23.3 | 24.1 | 23.2, 22.8, 23.0 |
| 128 | 104, 102, 76 | | 110, 74 | 89, 88 |

## Figures from before release 0.4
The manual had these until [the release was timed](the-evening.md).

### Without drafts

This is SmolLM2-1.7B-Instruct on an idle Zen 3, which has only AVX2, at c5090a8e. That commit has the release's CPU backend, but an earlier allocator. Figures are means of two alternated rounds, and times are at p50.
OpenVINO GenAI 2026.5 had its quicker weights for each load: int4 for one client, and otherwise int8. It rounded inputs in groups of 128, which was its best setting on a Zen 5.

| clients | replies in a round | our TPOT, ms | OpenVINO's, ms | ratio | our TTFT, ms | OpenVINO's, ms | our memory, GiB | OpenVINO's, GiB |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 28 | 36 | 1.3 | | | 2.1 | 2.6 |
| 8 | 7 | 44 | 141 | 3.2 | 560 | 1,440 | 3.2 | 4.7 |
| 32 | 22 | 145 | 468 | 3.2 | 750 | 1,590 | 6.4 | 6.9 |
| 128, one round | 80 | 643 | not timed | | 2,100 | | 18.1 | |

We prefilled 430 tokens a second, and OpenVINO 160. **Expect a smaller lead with AVX-512**, which [earlier versions had](real-benchmark.md#figures-that-the-manual-no-longer-has).
Over 28,639 tokens, the KL divergence from the float model is 0.0029 for us, 0.0062 for int8 and 0.146 for int4.

#### Beside llama.cpp, and with 4 bits

These are whole passes of the same model at 313d71b6, on 8 cores of a Zen 3, with 400 tokens of context in each stream. Ours come from the example `passes`, and include sampling.
llama.cpp's come from `llama-batched-bench`, which does not sample. It was f5e6915c2, built for the machine, with weights in Q4_0. There were three alternated rounds, and other tenants slowed the third.

| streams | our 8 bits, ms | our [4 bits](../docs/real-models.md#8-bits-or-4), ms | llama.cpp's best of six settings, ms | its best over our median with 4 bits |
|---|---|---|---|---|
| 1 | 30.0, 27.1, 24.5 | 15.7, 15.5, 16.9 | 19.0 | 1.2 |
| 8 | 40.5, 33.8, 40.3 | 30.9, 31.1, 75.4 | 89.2 | 2.9 |
| 32 | 105, 101, 155 | 101, 100, 180 | 297 | 2.9 |

Each of its settings ran once, and the best was `--flash-attn off`. We prefilled 480 tokens a second in either format, and it 174 at most. **This comparison has not been made with AVX-512, or through the two servers.**
To time 4 bits yourself, give `--model` the file that `BITS=4 cargo run --release -p draftmesh-hub --example convert MODEL` prints.

### With drafts

These targets are SmolLM2-360M-Instruct, [enlarged](../docs/real-benchmark.md#models-that-cost-what-large-ones-do) to the cost of larger models. Its drafter is the 135M, which agrees with it 67 to 69% of the time, but with the true 1.7B only 63%.
Each row is one anchor on a VM of a Zen 5, whose 8 vCPUs also ran the gateway and the clients. Peers used AVX2, on other VMs. Each load had three such anchors, which ran the arms in three different orders.
**The VMs' memory bandwidth varied from 15 to 90 GB/s**, often within minutes, so a single ratio can be wrong by a quarter. All 210 replies that were compared with `generate` were equal.

#### A mixture of 30B

**Peers make replies about 1.2 to 1.3 times as fast.** The drafter is enlarged to a 0.6B's cost, and each client has 1.5 peers of two threads. The build is 71ca6223, and each trial measured 21 to 50 replies. Times are the TPOT at p50.

| clients | no drafts, ms | own drafts, ms | both, ms | speed-up from both | the same at p99 | over own drafts |
|---|---|---|---|---|---|---|
| 16 | 351 | 334 | 263 | 1.33 | 1.26 | 1.27 |
| 16 | 211 | 201 | 166 | 1.27 | 1.36 | 1.21 |
| 16 | 187 | 176 | 199 | 0.94 | 0.99 | 0.89 |
| 32 | 281 | 257 | 227 | 1.24 | 1.07 | 1.13 |
| 32 | 274 | 312 | 231 | 1.19 | 1.26 | 1.35 |
| 32 | 284 | 301 | 282 | 1.01 | 1.02 | 1.07 |

**`both` broke the rule on first tokens**, so these runs do not count under it. At 16 clients the median TTFT was 1.43 s, against 0.89 with no drafts. At 32, only the p99 was over its limit, by 7 ms.
In the third row the anchor mispriced its passes, and verified almost no draft. Drafts that cost nothing to make would give about 1.45 here. [The journal](peers-beside-a-mixture.md) says where the rest goes.

#### A dense model of 1.7B

**[Teams of peers](../docs/drafting.md#teams) make one stream about 2.4 times as fast, and four streams about twice as fast. The anchor's own drafts do nearly as well.** There were 12 and 24 peers of four threads.
The build is a0746be0, and each trial measured 5 or 6 replies at one client, and 13 or 14 at four. Every rule was kept.

| clients | no drafts, ms | own drafts, ms | both, ms | speed-up from both | the same at p99 | over own drafts |
|---|---|---|---|---|---|---|
| 1 | 48.2 | not finished | 18.0 | 2.67 | 2.48 | |
| 1 | 33.3 | 12.0 | 13.7 | 2.43 | 2.62 | 0.88 |
| 1 | 36.0 | 18.8 | 15.9 | 2.27 | 2.32 | 1.19 |
| 4 | 49.6 | 24.3 | 23.9 | 2.08 | 1.92 | 1.01 |
| 4 | 44.3 | 23.8 | 22.7 | 1.95 | 2.19 | 1.05 |
| 4 | 36.0 | 20.9 | 19.0 | 1.90 | 1.71 | 1.10 |

Expect less with only AVX2 on the anchor. [The journal](real-teams.md) has runs there, and replays of the true pair.

#### A small model on a busy anchor

**With only AVX2, peers do not speed up a busy anchor.** The target in the next table is the 360M itself, at ba307806, which is before teams held their steps. It ran on Zen 3 VMs of 8 vCPUs.
The peers were on other VMs, with the 135M, the target's smaller copy and the target itself. Each figure is the TPOT at p50 in ms, as the median of three alternated rounds.

| clients | peers | their cores | no drafts | own drafts | peers alone | both | speed-up from both |
|---|---|---|---|---|---|---|---|
| 1 | 1 | 4 | 8.3 | 8.2 | 7.5 | 7.7 | 1.08 |
| 8 | 12 | 48 | 17.2 | 17.2 | 17.9 | 17.8 | 0.97 |
| 32 | 48 | 96 | 44.8 | 44.4 | 45.3 | 49.3 | 0.91 |
| 128 | 128 | 256 | 183 | 156 | 164 | 184 | 1.00 |

The VMs' speed drifted by up to a quarter. That explains the two lower figures at 128 clients, which had only two rounds and verified almost no draft.
At 32 and 128 clients, `both` also broke the rule on first tokens, by 1% and 5%.

Arithmetic is the limit: on these processors an accepted draft token costs 0.9 to 1.0 of a decoded one. Earlier versions [gained 0.95 to 1.25 times with AVX-512](real-peers-under-load.md), where it costs about 0.65.
**Never run many peers on an anchor's machine**, since they slow its passes.

### A whole evening

Three such anchors had 400 clients, and one anchor was killed during the measurement. There were 400 peers with one thread each. A fifth lied, half of those only after an honest start. A tenth left each minute and were replaced.

| replies | TPOT at p50, ms | at p99, ms | TTFT at p50, s | at p99, s | longest gap, s | streams broken | requests refused | replies compared with `generate` | that differed |
|---|---|---|---|---|---|---|---|---|---|
| 649 | 248 | 448 | 1.0 | 7.3 | 4.2 | 0 | 7,659 | 16 | 0 |

**That is more load than these anchors admit**, even before the kill, so the run does not count as a timing. The refusals include each retry. There was no run without drafts.
An earlier version [served the same evening on Zen 5s](real-benchmark.md#figures-that-the-manual-no-longer-has) with no refusal.
