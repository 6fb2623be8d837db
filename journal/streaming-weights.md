# Keeping a mixture's weights streaming with AVX-512

**The problem.** A mixture's pass took about the sum of its memory time and its arithmetic time. The aim was 1.35 times the greater of the two, for 32 streams with one to three draft tokens each. [The last attempt](further-tokens.md) could time AVX-512 only on one thread.

Figures are from 8 threads of a 32-vCPU Zen 4 VM, with Qwen3-30B-A3B's shape in 4 bits and 450 tokens of context. In that file the matrices of attention and the output layer have 8 bits.
Other programs kept the remaining virtual CPUs busy. So plain reads gave 60 to 140 GB/s, and a loop of nothing but `vpdpbusd` gave 1.2 to 1.85 T multiply-adds a second, from one minute to the next.

Separate runs could not show a gain of less than a tenth there. So the variants were switched between the passes of one process, on the same tokens, and each is compared with the first by the median of its ratios in 11 to 101 rounds. That shows about 1%.
Steps were timed by a clock around each, in builds of the `passes` example that were not kept. Experiments used 6 of the 48 layers, and their times are scaled to 48.

## Where the pass went
These are ms before any change, from 6 layers, with each step's limit in brackets. The limits use the two speeds that were measured between the same passes. Passes of 64 tokens and more have draft tokens: they are `32+1`, `32+2`, `34+3` and `64+3`.

| tokens | 1 | 8 | 32 | 64 | 96 | 136 | 256 |
|---|---|---|---|---|---|---|---|
| plain reads, GB/s | 108 | 83 | 66 | 63 | 64 | 67 | 79 |
| multiply-adds, T a second | 1.54 | 1.48 | 1.54 | 1.56 | 1.65 | 1.66 | 1.59 |
| experts read, of 128 | 8 | 50 | 105 | 123 | 127 | 128 | 128 |
| the experts' products | 16 (9) | 93 (71) | 229 (186) | 272 (229) | 287 (231) | 297 (223) | 402 (292) |
| the products of attention | 13 (9) | 21 (11) | 26 (19) | 46 (37) | 65 (53) | 91 (74) | 168 (146) |
| attention | 2.6 (0.2) | 9 (2) | 29 (11) | 39 (15) | 54 (21) | 67 (29) | 127 (57) |
| the output layer | 3.9 (2.9) | 6 (4) | 8 (6) | 15 (13) | 21 (18) | 30 (25) | 56 (50) |
| the router | 1.8 (0.5) | 3 (1) | 5 (1) | 6 (2) | 9 (3) | 11 (4) | 19 (8) |
| adding up the experts, and a norm | 1.0 | 3 | 7 | 12 | 18 | 22 | 41 |
| other norms, rounding and sampling | 2.7 | 6 | 10 | 15 | 23 | 28 | 47 |
| **the whole pass** | **40 (21)** | **141 (89)** | **317 (217)** | **404 (261)** | **483 (263)** | **543 (281)** | **858 (553)** |

The experts' step is the largest, and it misses the speed of memory even with 32 tokens, when its arithmetic needs a sixth of its time.

## What changed
**Weights are prefetched into the L2 cache, and no longer straight into the L1.** This is most of the gain. With everything else alike, the experts' step with 32 tokens took 144 ms this way and 170 the old way.

**A strip with up to 12 tokens has a kernel of its own.** Nearly all experts have so few. It asks for one line for each line that it reads, where the old kernel asked in bursts, and it makes no calls between blocks. An expert with 9 to 12 tokens now looks up its levels once, and not twice.
The compiler had also unrolled a whole block and spilled the checksum's terms, so the loop's length is hidden from it. Larger batches keep tiles of up to 8 tokens, cut evenly, and prefetch in two stages.
These times are from a busy minute, in which the gains were larger than usual.

| the experts' step, ms | 32 tokens | 64 | 136 | 256 |
|---|---|---|---|---|
| before | 178 | 237 | 285 | 470 |
| the L2 cache, an even pace and tiles of 12 | 131 | 178 | 261 | 449 |
| that, and a whole strip in one call | 124 | 176 | 243 | 433 |

**Adding up the experts prefetches the next expert's cells**, which other cores wrote. That step takes a quarter less time. The router's weights also come by way of the L2 cache, which gains it 2 to 8%.

These are ms for all 48 layers, with and without these changes. Both have the first of the same round's changes to attention.

| tokens | 1 | 8 | 32 | 64 | 96 | 136 | 256 |
|---|---|---|---|---|---|---|---|
| plain reads, GB/s | 101 | 94 | 84 | 95 | 120 | 95 | 119 |
| multiply-adds, T a second | 1.61 | 1.43 | 1.60 | 1.70 | 1.78 | 1.60 | 1.56 |
| the experts' products, before | 15 | 81 | 225 | 210 | 222 | 279 | 399 |
| the experts' products, after | 13 (9) | 71 (64) | 192 (149) | 173 (152) | 179 (123) | 236 (157) | 370 (297) |
| the products of attention, before | 13 | 18 | 25 | 42 | 63 | 90 | 162 |
| the products of attention, after | 12 (9) | 12 (10) | 24 (18) | 42 (34) | 62 (49) | 91 (77) | 161 (149) |
| attention | 2.1 (0.2) | 7 (2) | 27 (9) | 32 (13) | 46 (19) | 64 (30) | 116 (58) |
| the output layer, after | 3.7 (3.1) | 3 (3) | 8 (6) | 13 (12) | 20 (17) | 30 (26) | 54 (51) |
| all other steps, after | 4 | 9 | 19 | 29 | 41 | 53 | 102 |
| **the whole pass, before** | 39 | 123 | 308 | 330 | 396 | 530 | 858 |
| **the whole pass, after** | **36 (22)** | **103 (79)** | **276 (173)** | **284 (173)** | **342 (185)** | **484 (292)** | **803 (563)** |
| over its limit, before | 1.77 | 1.54 | 1.78 | 1.90 | 2.14 | 1.82 | 1.52 |
| over its limit, after | 1.61 | 1.30 | 1.59 | 1.64 | 1.85 | 1.66 | 1.43 |

Plain builds of `passes`, without the changes to attention, also ran alternately four times. The new one was slower in three of these 28 pairs of passes, tied in one, and was slower in two of the four prefills. The machine's load explains a spread of that size.

| shape | before, ms | after, ms |
|---|---|---|
| `1` | 39, 37, 37, 35 | 30, 35, 33, 28 |
| `8` | 104, 110, 121, 107 | 85, 103, 100, 88 |
| `32` | 256, 226, 233, 220 | 192, 206, 235, 224 |
| `32+1` | 352, 320, 351, 329 | 286, 290, 334, 303 |
| `32+2` | 438, 405, 433, 401 | 381, 367, 433, 410 |
| `34+3` | 539, 548, 612, 478 | 484, 506, 538, 430 |
| `32+1/32` | 393, 399, 402, 358 | 324, 336, 375, 310 |
| prefill, tokens a second | 313, 404, 338, 371 | 374, 358, 388, 370 |

No logit changed. The builds gave the same bytes for 629 tokens of two models, in passes of 1 to 128 tokens, and the kernels' tests compare every instruction set for 1 to 66 tokens.

With three layers in 5 bits, the experts' step took 13% less time for 64 tokens and the same for 1 and 8. In 8 bits it took 8 to 18% less for all four sizes that we tried. Those logits are unchanged too.

**AVX2 is as fast as it was.** It shares only the adding up, the router, and the kernel for up to three tokens of 8 bits. These are ms for 12 layers on 8 cores of a quiet 32-core AMD VM without AVX-512, as the median and the range of seven alternating runs.
The last row also has AVX2's own kernels prefetch into the L2 cache. That gains nothing, so they do not.

| tokens | 1 | 3 | 8 | 32 | 64 | 96 | 136 | prefill, tokens a second |
|---|---|---|---|---|---|---|---|---|
| before | 12.9 (11–18) | 19.3 (17–28) | 33 (30–47) | 82 (71–99) | 121 (111–142) | 160 (152–172) | 210 (202–220) | 1,051 (986–1,160) |
| after | 12.7 (11–15) | 19.7 (17–23) | 34 (27–40) | 79 (67–93) | 121 (109–144) | 157 (146–181) | 207 (199–217) | 1,099 (909–1,125) |
| with the L2 cache | 12.7 (11–15) | 19.5 (17–24) | 34 (28–39) | 78 (71–86) | 121 (112–134) | 159 (150–175) | 207 (201–221) | 1,107 (1,016–1,151) |

## What stands in the way
**The aim is missed.** A pass with drafts takes 1.64 to 1.85 times its limit, where it took 1.8 to 2.1 on this machine. Passes without drafts gained too, so these changes shorten replies more than they raise the speed-up. By the plain builds' medians, each token from 32 to 136 costs 2.7 ms where it cost 3.0. By the paired passes, it costs 2.0 where it cost 2.1.

1. **The experts wait for memory and the other steps for arithmetic, and each needs the other's results.** With 64 tokens, steps that each met their own limit would already make 1.23 times the pass's.
2. **A core that multiplies draws at most about 12 GB/s while the others read too.** These are ns for one block of 4,224 bytes in passes of 136 tokens, by the number of the expert's tokens. Memory's limit was 338 and arithmetic's was 37 for each token.

   | tokens | 1 | 4 | 6 | 8 | 10 | 12 | 16 |
   |---|---|---|---|---|---|---|---|
   | ns | 360 | 365 | 391 | 438 | 508 | 603 | 818 |

   So the bandwidth that a busy expert's core leaves unused does not help the others. Near the point where the two times meet, they also overlap imperfectly.
3. **Even the dense products take 43 to 44 ns for each token of a block.** The same kernel took 39 when the machine was quieter. We suppose that other programs share the physical cores.
4. **Attention takes twice its limit, and the small steps are a tenth of the pass.** They mostly move values between cores, at about 5 GB/s for each.

## Two halves that share their experts
The idea is to cut a batch in two, and to overlap the experts that only one half needs with the other half's dense steps. We built it as a model in C++, with the real kernel's instructions, memory traffic and random routing. The model has no barriers within the dense steps and does not double the small steps, so it flatters the idea.
These are ms for a pass, as medians of 15 rounds. With skewed routing, the experts' popularities are exponentially distributed.

| routing | tokens | experts read | read by one half only | one batch | halves, with their jobs mixed | halves, and dense kernels prefetch the experts |
|---|---|---|---|---|---|---|
| nearly even | 64 | 124 | 32 | 345 | 318 | 311 |
| nearly even | 96 | 125 | 18 | 381 | 377 | 385 |
| nearly even | 136 | 126 | 8 | 467 | 475 | 467 |
| skewed | 64 | 104 | 33 | 269 | 272 | 257 |
| skewed | 96 | 108 | 24 | 377 | 373 | 367 |
| skewed | 136 | 114 | 22 | 564 | 560 | 522 |

Mixing the jobs gains about 1%, apart from one row, and prefetching within the dense kernels gains 0 to 10%. We did not build either into the runtime. The estimate of 15% was for 48 tokens, and it overlooked three things.
With more tokens, each half needs nearly every expert. Only one half's own experts can overlap anything, since both halves must be routed before it is known which those are. And each half reads the dense weights, which have 8 bits.

## What else failed
All but the last three were built in the runtime.

| idea | result |
|---|---|
| pairing each busy expert with a lightly used one, whose weights it prefetches | the model gained 4 to 12% of the step. The runtime gained 0 to 3% with skewed routing, and nothing beyond the noise with even routing |
| each thread owns some columns of `down` for all experts, and adds straight into the residual stream | at 136 tokens, adding up fell from 16 ms to 7, but `down` rose from 82 to 101 or more. Every thread must read every expert's inputs, and its runs of weights are short |
| storing each job's products token by token, so that adding up reads long runs | adding up was no faster, and `down` was 3% slower |
| rounding the hidden values in the job that makes them, with jobs of whole blocks | gained 3 ms of 443 at best, and lost 13 of 405 when the machine was busiest |
| the router divided by tokens and not by strips, or prefetching its next rows | at most 0.7 ms |
| tiles of 12 tokens for large batches too | the dense products were 1 to 3% slower |
| for a lone tile, also prefetching weights or inputs into the L1 cache | within 1% |
| for a lone tile, prefetching 80 lines ahead, 400 lines ahead, or past the caches | 2 to 4%, 2 to 5%, and 8 to 17% slower than 130 lines into the L2 |
| for one token, prefetching only every other line | the dense products gained 9%, and the experts lost 4 to 13% |
| 16 or 64 jobs of experts for each thread, not 32 | within 1%. The threads are idle for 4 to 5% of the step |
| huge pages for the activations, as the weights have | no step changed |
| prefetching 0.8 to 6 MB of each thread's experts during the dense products | between 2% faster and 10% slower |
| prefetching from two or four places at once | 5 to 17% slower |
| many strips of the gate and then of `up`, and not one of each in turn | 0 to 3% faster |

## Wrong guesses
1. *[Prefetching into the L2 cache had been tried](further-tokens.md#what-failed-or-was-not-built).* It had, but only with AVX2 on a Zen 3.
2. *One stream's dense products ran at half the speed of memory.* We had counted them as 4 bits. They ran at 70 to 80 GB/s.
3. *The experts' outputs, 9 MB a layer, could be spared for nothing.* The two divisions of `down` that we found to keep the order of the additions move about as many bytes between cores, as inputs or as partial sums.
