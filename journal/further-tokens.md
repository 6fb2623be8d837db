# What a further token costs a mixture

**The problem.** A draft token pays only if it adds little to the pass. With 16 to 32 streams of 2 to 5 tokens each, a pass of a 30B mixture took about twice its limit, which is the greater of its memory time and its arithmetic time. The aim was 1.25 times.

Unless they say otherwise, figures are from 8 threads on idle VMs of a Zen 3 (AVX2), with 4 bits and 450 tokens of context. Plain reads gave 68 to 98 GB/s there, and a loop of nothing but `vpmaddubsw` and its addition gave 1.13 to 1.30 T multiply-adds a second.
The limits use the medians, 87 and 1.22. Attention multiplies numbers of 16 bits, at half that rate. Steps were timed by a clock around each, in builds of the `passes` example that were not kept.

## Where the pass goes
These are ms for 32 streams of 4 tokens, which `passes` calls `32+3`. The builds before and after ran alternately three times, and each column is from its fastest run. [The enlarged mixture](enlarged-models.md) has its fitted routers.

| step | Qwen3-30B-A3B's shape: limit | before | after | the enlarged mixture: limit | before | after |
|---|---|---|---|---|---|---|
| the experts' products | 190 | 374 | 335 | 198 | 380 | 338 |
| the products of attention | 95 | 131 | 134 | 91 | 121 | 123 |
| attention | 37 | 96 | 76 | 81 | 218 | 160 |
| the output layer | 33 | 44 | 42 | 5 | 7 | 6 |
| the router | 4 | 16 | 17 | 1 | 6 | 6 |
| norms, rounding, and adding up the experts | | 36 | 33 | | 35 | 27 |
| **the whole pass** | **359** | **696** | **637** | **376** | **766** | **660** |

All three runs follow, in ms. Other tenants slowed the first two runs of the old build most, so its medians would overstate the gain.

| streams, and tokens in each | the true shape, before | after | the enlarged mixture, before | after |
|---|---|---|---|---|
| 1 of 1 | 38, 35, 32 | 33, 30, 37 | 31, 28, 29 | 29, 31, 30 |
| 16 of 1 | 217, 199, 174 | 171, 153, 180 | 201, 162, 176 | 163, 168, 157 |
| 16 of 3 | 405, 393, 318 | 307, 306, 327 | 442, 350, 348 | 310, 326, 320 |
| 32 of 4 | 838, 818, 696 | 637, 657, 718 | 962, 766, 800 | 660, 692, 707 |

**The aim is missed.** A pass of 128 tokens went from 1.9 and 2.0 times its limit to 1.8 for both models. From 48 tokens to 128, each further token costs the enlarged mixture 4.4 ms where it cost 5.2, and its arithmetic needs 2.9.
The true shape's runs overlap, so its gain is shown only by the kernels' own times below. No logit changed: old and new gave the same bytes for 342 tokens of six models, among them the trained Granite.

## What changed
**The compiler was spilling the sums.** LLVM regroups `sum + a + b` as `sum + (a + b)`, to shorten a chain that was never the limit, and then runs out of AVX2's 16 registers. In attention's mixing of values, a third of the instructions used the stack.
The macro `in_order!` puts a branch that is never taken after each step, across which nothing is regrouped. An empty `asm!` would do the same, but needs `unsafe`. A compiler's flag would not reach someone who builds with other flags.

With that, a tile has up to six tokens or queries. The first tile of a 4-bit block looks up the levels as it multiplies, and keeps them for the later tiles. These are ns for one block of 32 rows by 256 columns, which one thread reads from memory and verifies.

| tokens | 1 | 2 | 4 | 8 | 48 |
|---|---|---|---|---|---|
| 4 bits, before | 222 | 270 | 405 | 728 | 3,345 |
| 4 bits, after | 208 | 240 | 340 | 628 | 3,195 |
| 8 bits, before | 397 | 380 | 535 | 762 | 3,328 |
| 8 bits, after | 392 | 371 | 498 | 690 | 3,083 |

The whole passes did not show the 7% that the 8-bit kernel gains here.

- **Attention uses VNNI.** LLVM had split nearly every `vpdpwssd` into a multiplication and an addition. It leaves the saturating form alone, and no sum can saturate.
- **A tile's queries and weights lie side by side**, so one register addresses them all. A tree of up to six tokens is no longer cut into runs, which gained 3% of the enlarged shape's attention.
- **The Hadamard transform shuffles within vectors**, with the same additions. With a prefetch of the values, rounding takes 20 to 30% less time.
- **The norms of four queries are added up side by side**, since each must keep its order.

**AVX-512 could be timed only on an overloaded Zen 4**, on one thread. With a few layers and 16 streams of 3 tokens, the least of three runs gave attention 20 ms where it had 25 in the true shape, and 47 where it had 55 in the enlarged one.
Its products are unchanged. A block of 4 bits takes 327 ns for 8 tokens and 1,808 for 48, where its dot products alone need about 290 and 1,750.

**A drafter** that costs what a 0.6B model does took these times for a step, in ms, as the least of three runs. Its first leaves wait for memory, so only the later ones gained.

| leaves | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 2 threads, before | 23.1 | 23.1 | 27.5 | 42.0 |
| 2 threads, after | 22.7 | 22.2 | 25.2 | 35.3 |
| 4 threads, before | 14.3 | 14.7 | 16.7 | 23.8 |
| 4 threads, after | 13.7 | 14.1 | 16.3 | 22.1 |

## What stands in the way
**With AVX2, the kernels are limited by their number of vector operations, and the limit counts only some of them.** A block needs 512 for each token. Widening and scaling the sums adds 60 to 80. A block of 4 bits also needs 640 to look up its levels and 256 for its checksum, however few its tokens.
An expert has 8 tokens at this load, so those counts alone make 1.33 times the limit. Its kernel takes 1.5 times, and gathering, the activation and the lightly used experts, which wait for memory, bring the step to 1.7 or 1.8.
In attention, unpacking bytes adds an eighth to the products and the softmax a fifth to a third. The partly filled pages, the rotations and the copies between cores make up the rest.

**With 48 tokens, the experts wait for memory and all else waits for arithmetic.** The true shape needs about 180 ms of the one and 135 of the other, and the two steps cannot overlap, since each needs the other's results.

## What failed, or was not built
The first three were switched between the passes of one process, on four and six layers.

| idea | result |
|---|---|
| prefetching 66 or 264 lines ahead, into the L2 cache, past the caches, or in two stages | no setting was ahead in all three runs by more than 2% |
| 12 or 60 jobs of experts for each thread, not 32 | within the noise |
| fetching each thread's first experts into the caches beforehand, as it might during the dense products | with 6 to 10 MB for each thread, and their time not counted, the experts gained 0 to 4% |
| one loop over both halves of a strip, to keep the compiler from unrolling | tiles of six tokens were 13% slower |
| prefetching a line at a time with AVX-512, as AVX2 now does | about 5% slower at 48 tokens |
| the output layer only for the draft tokens that are reached | not built. Each level of the trees would read the matrix again. We estimate 2% for the true shape, and 0.3% for the enlarged one |
| a faster sampler | not built. Sampling every row and keeping the drafts takes 1.5% and 0.4% of the two passes, and a real pass samples fewer |
| two halves of the batch that share the experts which both need, and overlap the rest with each other's dense steps | not built. We estimate 6% at 48 tokens with AVX2, and 15% with AVX-512. [A later model of it](streaming-weights.md#two-halves-that-share-their-experts) gained less |
| Winograd's inner product | not built. AVX2 would need as many operations, and the inputs would lose precision |

## Wrong guesses
1. *The products ran at half the processor's speed, so their kernels had much to gain.* The spills cost them 5 to 15%. Most of the gap is operations that the limit does not count. In some runs a virtual CPU also shared its core, which doubles the time of any such loop.
2. *Prefetches that come in bursts were being dropped.* A model of the kernel in C overlapped its reads equally well with bursts and without. Spreading them helps AVX2 only because it needs no loop.
