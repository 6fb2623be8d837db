# A real model

**This backend has been removed.** Commit 9f69e83 is the last release candidate that has it. It had three faults. Its
logits were independent of the batch only by luck. It could not copy KV blocks, so failovers paused replies for up to 17
s. And the scheduler needed special rules for it. [Our own CPU backend](cpu-backend.md) replaced it.

**The problem.** The design needs logits that do not depend on the batch, and a pass whose cost grows linearly with its
tokens. llama.cpp on a CPU promises neither.

## Decisions

**A row of cache for each stream, gathered before each pass.** llama.cpp's unified cache takes any
tree, but reuses holes, so a stream's sums come in an order that depends on its neighbours. With rows
it runs all the weights once for each run of consecutive, equally long sequences. So `rows.rs` keeps a
pass's streams in the lowest rows, and the planner gives them all one depth. A drafter need not be
exact, so it does use the unified cache, and grows trees in it.

**A stream takes a whole slot, in the ledger too.** Counted in tokens, short streams would be admitted
beyond the slots, and a stream that a failover had moved would queue behind them.

**The 256 likeliest tokens are the model.** Exact pruning would keep the tail, but `top_p` would still
need the whole vocabulary. We did not build it, and did not measure what the cut loses.

**Each shape of pass is timed for itself.** A pass of 1, 2, 3 and 4 tokens, in ms, by llama.cpp's own
`batched-bench` (one token each from that many streams; one run):

| | bf16 cache | q8_0 cache |
|---|---|---|
| AVX-512 | 48, 67, 83, 77 | 56, 76, 92, 86 |
| AVX2 | 55, 72, 89, 88 | 52, 68, 90, 94 |

Four tokens cost less than three, which no line can say. The table also made `bf16` the default. With
`f16`, llama.cpp's default, the start-up test fails: "its logits change when a text is batched".

**Limits that were tuned on the stand-in** now have floors in tokens: 16 drafts a pass, and 32 in the
waste cap. Prompts take at most `recovery_ms` of a pass, and auditions stretch with the shortest pass.
At the benchmark's costs none of these binds.

## Wrong guesses, in order
1. *Drafts can be timed for the end of a pass.* One stream gained 1.09 (AVX2, q8_0), and the peer was
   benched now and then. With steps sent as they are made, padding to cheaper shapes, AVX-512 and bf16,
   all at once, it gained 1.30 and 1.25. We do not know each change's share.
2. *A peer that is not used costs nothing.* At 16 streams no draft entered a pass, yet the mesh ran at
   0.83, with four peers busy on neighbouring cores. They now rest while no depth could pay: 2,579
   steps in a wave fell to about 100.
3. *The best depth is worth taking, however narrowly.* At 4 streams one draft each only breaks even,
   and a run gave 0.87. Drafts must now promise a tenth more. That did not stop them: see round 1.
4. *More threads are better.* With six for each anchor, the small model had not started after 131 s on
   a busy machine. With one it started in 39 s. `up` now gives a small model few.
5. *The template is wrong*, since the capital of France came out as "L'Étoile". llama.cpp's server says
   the same.

## The first measurement, on an overloaded machine
No pair of real models was to be had, so `benchmark/real/make_pair.py` makes one. **The target is
SmolLM2-135M deepened from 30 layers to 280** (1.0B weights), by Q4_0 layers that do all their work and
add nothing. It gave the small model's tokens in the one reply that we compared. Being narrow, it has
far more cache and attention than a real 1B model. **The drafters are the small model, coarsened.** At
temperature 0.7, over 1,536 positions, their first choices were right:

| layers rounded to Q4_0 | all ("coarse") | every second ("fine") | every third (not used) |
|---|---|---|---|
| agreement | 0.66 | 0.80 | 0.83 |

`benchmark/real/compare.py` ran everything on four cores of a Xeon VM, and peers on four more: one
peer at one stream, and four otherwise. **So the mesh has twice the cores of the other arms.** There was
one anchor, which synced every token to its disk but had no standby. The server is llama.cpp's own, from
the PyPI package `llama-cpp-bin` 11434, with its default cache and drafting, and our sampling. That
may not be the very commit that we link. Both were built for AVX-512, and ours was otherwise a
development build. Prompts have about 27 tokens, and replies 96, 96, 48 and 24 at the four loads.

The VM's other 24 cores had a load of 80 to 130, and the same arm moved by a quarter within minutes. The
arms therefore took turns, wave by wave, at a raised priority. Each cell has the three rounds, in ms: the
median time between a stream's tokens, and in brackets the wave's whole time, prompts included, for each
token of a stream.

| streams | no peers | mesh, coarse drafter | server | server, coarse drafter |
|---|---|---|---|---|
| 1 | 42, 43, 48 (45, 45, 51) | 35, 45, 40 (37, 45, 42) | 45, 44, 48 (47, 46, 51) | 44, 41, 50 (46, 43, 52) |
| 4 | 85, 73, 94 (94, 82, 105) | 88, 142, 95 (99, 158, 108) | 80, 74, 84 (87, 81, 92) | 121, 96, 130 (132, 108, 143) |
| 16 | 215, 274, 291 (272, 346, 374) | 211, 252, 289 (272, 329, 372) | 170, 233, 239 (241, 328, 339) | 326, 681, 425 (414, 827, 555) |

The fine drafter was made after the coarse one had fallen short, and was run only at one stream:

| no peers | mesh | speed-up |
|---|---|---|
| 48, 49, 53 (50, 51, 56) | 31, 38, 33 (39, 41, 35) | 1.53, 1.28, 1.64 (1.27, 1.24, 1.59) |

At 64 streams the arms did not take turns, and the hurdle of a tenth did not yet exist. No draft entered
a pass. No peers: 740 (1,211). Mesh: 770 (1,228). Server: 799 (1,609) and 552 (1,067). Server with its
drafter: 1,634 (2,473).

Earlier runs, in which only our two arms took turns, with the coarse drafter (no peers / mesh):

| streams | before peers rested | before the hurdle | server | server, drafting |
|---|---|---|---|---|
| 1 | 48.4 / 37.1, 54.8 / 43.9 | 54.7 / 42.3 | 55.5, 43.0 | 55.6 |
| 4 | 85.2 / 85.1, 92.2 / 90.8 | 84.8 / 97.0 | 80.9, 68.0 | 133.9 |
| 16 | 233.5 / 282.1 | 214.4 / 196.7 | 297.3, 161.2 | 433.7 |

### Seeded replies that changed between a solo and a loaded run
In all the runs above none did, in any arm: those texts are under 256 tokens, where llama.cpp has only one
attention kernel. With the small model itself, prompts of about 300 tokens (`--padding 18`) and 16 streams:

| draftmesh, no peers | server | server, drafting |
|---|---|---|
| 0 of 12 | 9 of 12 | 7 of 12 |

Those runs had one thread each, on busy cores. A wave took us 1,034 to 1,063 ms a token, and the server 947
to 983. Between tokens it was 527 to 553 against 279 to 333, because we read prompts in pieces between
replies' tokens, so early streams start sooner and then wait.

### Against the goals
- **1.3 times faster at one stream.** With the fine drafter, 1.53, 1.28, 1.64: met at the median, and not
  in every round. With the coarse one, 1.22, 0.96, 1.21: missed. The limit is the pass, in which three drafts
  add 60% to its time; and after each miss comes a pass with none. We do not know why the peer sent
  under half its usual steps in the coarse drafter's round 1.
- **Never below 0.95.** At 4 streams, 0.96, 0.51, 0.98: **missed in round 1**. The server's next wave was
  also far slower than usual, so the machine is partly to blame, but the planner took nearly three times
  its usual drafts in that wave, and noise could indeed mislead it (see below). At 16, 1.02, 1.09, 1.01. At 64, 0.96, in
  one run.
- **Within 15% of the server, with no peers.** Our time over its time, between tokens: 0.94, 0.97, 0.99 at one
  stream, 1.07, 0.98, 1.11 at 4, and **1.26, 1.17, 1.22 at 16, a miss**. For whole waves at 16 it is 1.13, 1.05, 1.10,
  so about half of that gap is the order in which prompts are read. The rest is probably the attention
  kernel that invariance confines us to. At 64 the noise is larger than the difference.
- **Not measured:** three anchors' speed with a real model, any real large model, and the chaos runs.

## Noise misled the planner
Round 1 at four streams made us rehearse the engine with pass times that change suddenly
(`crates/speculation/tests/exactness/noise.rs`). There were two faults. When the machine slows down, only the
shape in use is timed again, so all the others look like bargains. And the waste cap was charged the
planner's estimate, so it could not catch the planner's mistakes. Here is the time of a 96-token wave over
that with no peers, at worst of six seeds, with peers that grow careless at the same moment:

| the change | before | shapes as multiples of a plain pass | and the cap charged by the clock |
|---|---|---|---|
| 4 streams, every pass 3 times dearer | 1.12 | 1.02 | 1.01 |
| the same, 5 times | 1.42 | 1.01 | 1.01 |
| 1 stream, drafts alone 5 times dearer | 1.96 | 1.93 | 1.12 |
| the same, 10 times | not run | 3.05 | 1.29 |

We kept both. The last row was still over 1.2, and 1.44 with peers that stay good: the cap let its savings
be spent, and could not foresee the first dear pass ([since mended](#one-dear-pass)). The price is caution: while the machine is five times
slower, one stream with a good peer takes 0.70 of the time with none, where it took 0.51.

This does not explain all of round 1. That wave had 78 passes and 165 drafts, which at the usual prices is
about 9 s, and it took 15. Most of the 0.51 was probably the machine itself.

## The second measurement, on a calmer machine
The same pair, server and requests, with **the fine drafter at every load**, at normal priority, and with
the fix above. Our eight cores were set aside for it. The other 24 were calmer but not idle: the load
average, ours included, was 10 to 40. Cells are as before.

| streams | no peers | mesh | speed-up | server |
|---|---|---|---|---|
| 1 | 45, 43, 45 (47, 46, 47) | 28, 29, 29 (31, 31, 32) | 1.60, 1.50, 1.53 | 42, 43, 43 (45, 45, 45) |
| 4 | 71, 75, 72 (81, 82, 82) | 67, 74, 69 (78, 87, 80) | 1.06, 1.00, 1.05 | 69, 73, 71 (78, 80, 80) |
| 16 | 198, 426, 193 (252, 521, 249) | 200, 198, 198 (257, 254, 255) | 0.99, 2.15, 0.98 | 161, 199, 164 (226, 264, 232) |
| 64 | 774, 793, 791 (1,206, 1,251, 1,246) | 621, 1,051, 796 (1,099, 1,617, 1,274) | 1.25, 0.75, 0.99 | not run |
| 64, three more | 809, 858, 850 (1,357, 1,394, 1,399) | 818, 885, 888 (1,336, 1,393, 1,418) | 0.99, 0.97, 0.96 | not run |

No draft entered a pass at 16 or 64, so both arms did the same work there, and the 2.15 is no gain: something
slowed the wave with no peers. The 1.25 is none either: it was a fresh anchor's first wave, which reads its
prompts in fewer passes. We ran three more rounds at 64 because of the 0.75, whose 43 passes took 39 s against
the other arm's 30. During those we watched our cores, and saw another build's compilers stray onto them now
and then. That may be what slowed the two odd waves, but we were not watching at the time.

Just before, the first measurement's own binary, without the fix, gave these at a load average of 32 to 42:

| streams | no peers | mesh | speed-up | server |
|---|---|---|---|---|
| 1 | 47, 51, 44 (50, 54, 46) | 31, 34, 25 (34, 36, 28) | 1.52, 1.51, 1.74 | 55, 50, 47 (55, 53, 49) |
| 4 | 97, 94, 87 (109, 104, 95) | 83, 72, 67 (96, 83, 79) | 1.17, 1.30, 1.29 | 92, 90, 88 (99, 100, 95) |
| 16 | 212, 194, 191 (272, 253, 250) | 240, 198, 198 (314, 252, 253) | 0.88, 0.98, 0.97 | 190, 165, 164 (261, 234, 229) |

Its gain at four streams was larger, so we ran that load alone, back to back: 1.06, 1.03, 1.16 without the
fix, and 1.03, 1.03, 1.21 with it. The fix costs nothing that we can see there.

### Against the goals
- **1.3 times faster at one stream.** Met in every round: 1.50 to 1.60, or 1.48 to 1.52 with prompts.
- **Never below 0.95.** Met at 4 and at 16, though one round without the fix gave 0.88 at 16. At 64 it was met in
  five rounds of six, and **missed in one, at 0.75**, which is also beyond promise 4's 1.2 times.
- **Within 15% of the server, with no peers.** Met at one stream (1.06, 0.99, 1.04) and at 4 (1.02 in each round).
  **Missed at 16**: 1.23, 2.14, 1.17, and 1.12, 1.17, 1.16 in the run before. For whole waves it is 1.12, 1.98, 1.07.
- No seeded reply changed in any arm. The server's drafting and the long prompts were not run again.

## One dear pass
The 1.44 above had two causes. A pass could stake all that the anchor had saved, on the estimate alone. And a pass was
charged at most three times its estimate, in case the process had been stopped, so the next pass staked again.

Now each stream must be able to cover ten times the expected price, from its time in hand and a small loan
(`passes/cover.rs`). Drafts pay all that the clock says, also beside a prompt; it is the cap's debt that is bounded instead.

Rehearsed time over that with no peers, for 96-token replies unless stated. The first three rows are means of six seeds. The
others are the worst of 36 runs: six seeds, good and careless peers, and three moments for the change.

| | before | a loan of 4 passes | **of 8** |
|---|---|---|---|
| 1 stream, a calm machine | 0.47 | 0.51 | 0.49 |
| 4 streams, a calm machine | 0.85 | 1.00 | 0.96 |
| 1 stream, every twelfth pass 3 times slower (no peers: 1.17) | 0.43 | 0.69 | 0.59 |
| 1 stream, drafts 10 times dearer | 1.44 | 1.08 | 1.12 |
| the same, 48 tokens | 1.86 | | 1.19 |
| the same, 24 tokens | 2.12 | | 1.19 |
| 4 streams, drafts 10 times dearer | 1.22 | 1.01 | 1.12 |
| 1 stream, drafts 30 times dearer | 2.93 | 1.35 | 1.40 |

**The price** is most of the gain at four streams, where one pass stakes four times as much, and some of it on a machine that
stutters, since a slow pass is blamed on its drafts. A reply limited to 12 tokens gets no drafts at all. The last row cannot be
mended by any rule that drafts: there is always a price at which one pass is too dear. The real model [lost less](#the-third-measurement-with-that-limit)
than these rehearsals.

## The third measurement, with that limit
The same target, fine drafter, requests and cores, in four runs of `compare.py`: A to C at 16047db, and D at b9285e1. This was a release
build with the three AVX-512 settings that the docs name; the first measurement's also had VBMI and AVX-VNNI. The server was not run.
Every wave is here. A cell is ms between tokens, no peers / mesh = speed-up. Run D was added because of the slow rounds at 16, and has
a control, in brackets: the no-peer arm a second time.

| run and round | 1 stream | 4 | 16 | 64 | load average, of 32 cores |
|---|---|---|---|---|---|
| A0 | 47 / 31 = 1.54 | 80 / 89 = 0.90 | 204 / 217 = 0.94 | | 13 to 16 |
| A1 | 44 / 28 = 1.62 | 77 / 75 = 1.02 | 201 / 317 = 0.64 | | 11 to 16 |
| A2 | 69 / 39 = 1.77 | 128 / 92 = 1.39 | 306 / 315 = 0.97 | | 14 to 17 |
| B3 | 52 / 29 = 1.79 | 96 / 74 = 1.29 | 202 / 286 = 0.71 | | 14 to 15 |
| B4 | 59 / 41 = 1.44 | 107 / 98 = 1.09 | 222 / 237 = 0.94 | | 14 to 16 |
| B5 | 52 / 28 = 1.82 | 81 / 88 = 0.92 | 211 / 204 = 1.04 | | 12 to 14 |
| B6 | 50 / 28 = 1.77 | 76 / 77 = 0.99 | 186 / 193 = 0.96 | | 13 to 14 |
| B7 | 47 / 29 = 1.63 | 85 / 65 = 1.31 | 199 / 203 = 0.98 | | 14 to 17 |
| B8 | 45 / 26 = 1.70 | 74 / 75 = 0.98 | 221 / 205 = 1.08 | | 19 to 31 |
| C0 | 49 / 31 = 1.58 | | | 762 / 783 = 0.97 | 14 to 23 |
| C1 | 47 / 28 = 1.66 | | | 762 / 783 = 0.97 | 10 to 14 |
| C2 | 48 / 26 = 1.85 | | | 889 / 826 = 1.08 | 12 to 21 |
| D9 | 59 / 38 = 1.55 (58) | 94 / 100 = 0.95 (99) | 237 / 200 = 1.18 (248) | | 18 to 21 |
| D10 | 48 / 29 = 1.64 (47) | 77 / 69 = 1.12 (76) | 207 / 197 = 1.05 (207) | | 9 to 18 |
| D11 | 48 / 27 = 1.76 (47) | 77 / 66 = 1.16 (77) | 216 / 229 = 0.94 (201) | | 6 to 9 |
| D12 | 53 / 30 = 1.76 (53) | 86 / 76 = 1.13 (88) | 226 / 223 = 1.01 (228) | | 7 to 20 |
| **median** | **1.68** | **1.09** | **0.97** | **0.97** | |
| the same, with prompts | 1.62 | 1.05 | 0.98 | 0.98 | |

We looked twice a second for other processes on our eight cores. The most was a mean of 0.3 threads, in B8's no-peer wave at 16; all but
eight waves had none. Yet the no-peer arm alone ranged from 44 to 69 ms at one stream, so the machine has slow spells that we cannot see.
The first four replies of each wave were compared with the same requests' solo replies, across both arms. None changed.

### Against the goals
- **1.3 times faster at one stream.** Met in all 16 rounds: 1.44 to 1.85, or 1.41 to 1.78 with prompts. The rise from 1.53 is not
  the mesh's doing. It took 29 ms both times, and the no-peer arm took 48 where it had taken 45.
- **Never below 0.95. Missed** in three rounds of 13 at four streams (0.90, 0.92, and just under 0.95), and in five of 13 at 16.
- At four streams the limit did not stop drafting, as rehearsals had suggested: a wave took 63 to 223 drafts.
- At 16, **0.64 and 0.71 are beyond promise 4's 1.2 times.** No draft entered a pass, and the arms ran the same number of passes, to within
  one. Both waves were followed by slow waves in both arms (A2 and B4), so a slow spell probably began in them. That is not shown:
  the control differed from its twin by 7% at most, and without those two rounds the median is still 0.98.

## Faults
The test suite kills one anchor of the small model, once. Here `draftmesh up --model` ran three anchors of one thread each, with two
real peers (the fine drafter), all on eight cores. Clients asked without a break. Their requests had prompts of about 35, 320 or 675 tokens, up
to 300 of reply, temperatures of 0 to 1.8, and now and then stop strings, Chinese or emoji. Every second request had a key, and hung up and
resumed if its reply lasted until a chosen token; the others were never repeated.

Each run had 13 faults in a random order, 6 to 8 s after all anchors served again, and aimed at those with the largest batches: three each of
SIGKILL, SIGTERM and a 4 s pause; a 20 s pause; a kill with the disk wiped; SIGTERM to two; and SIGKILL to all three. Anchors were restarted
from `cluster.json` after 2 s. A drafter as slow as its target is of little use, so in two runs a pass was made to last at least 100 ms.

| commit | pass | clients | replies | tokens | resumes | drafts accepted, at least | wrong or broken | longest gap: from a lone loss | of all |
|---|---|---|---|---|---|---|---|---|---|
| 16047db | its own time | 6 | 98 | 15,203 | 48 | 28 | 0 | 16.6 s | 43.5 s |
| 16047db | 100 ms | 4 | 50 | 7,792 | 24 | 1,173 | 0 | 12.5 s | 26.2 s |
| b9285e1 | 100 ms | 4 | 56 | 8,671 | 26 | 1,603 | 0 | 10.7 s | 23.6 s |

Every reply's tokens, text and finish reason equalled those of `draftmesh generate --model`, and its ids counted up by one. Two to six
replies were under way at each fault. No request was refused, no node exited unasked, and both peers were connected at the end. The load
average was 14 to 47 as the runs ended. This was a script for the occasion, not `draftmesh chaos`: it tried no partition, and could not
tell a lost token from one made again.

**The gaps are far beyond the 1 s promised for a quiet cluster.** A new prompt of 675 tokens takes 6 s to read, and so does a moved one.
The longest gap of each run began with the loss of all three, whose restart took 11 to 13 s, and lasted into the next fault or two.

One gap had another cause: a stream of some 80 tokens waited 13.9 s, on an anchor that had just restarted. Until eight passes had been timed,
a pass was bounded by tokens alone, at 768 of new prompts and 1,536 in all, which suits the stand-in. On a lone anchor, a short reply
beside a 675-token prompt paused for 6.0, 6.5 and 7.2 s when the anchor was fresh, and 0.8 to 0.9 s the next time. This has since been mended: the
scheduler takes its first estimate from the passes that are timed at start-up. In two runs of an independent check, the longest pause was 0.72 s on a fresh anchor and 0.80 s later.
