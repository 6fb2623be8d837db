# What attention costs besides its products

**The problem.** With AVX-512, attention was the large step of a mixture's pass that was furthest from its limit, at two to three times. Norms, adding up the experts and sampling together took about two thirds as long. Draft tokens pay for all of these, and no logit may change.

Unless they say otherwise, figures are from 8 virtual CPUs of a Zen 4 whose other 24 were busy, with 450 tokens of context. A shape such as `32+2` is 32 streams with two draft tokens each. Plain reads gave 75 GB/s, and a loop of dot products gave 0.9 to 1.5 T multiply-adds a second.
Attention multiplies numbers of 16 bits, at half that rate. Three models were used:

- **The true shape** is Qwen3-30B-A3B's, cut to 6 layers, or to 24 layers with small experts and a small vocabulary. Its KV heads are 128 wide and have 8 queries for each token.
- **The enlarged shape** is the attention of [the enlarged mixture](enlarged-models.md), in a dense model. Its KV heads are 64 wide and have 21 queries for each token.
- **The wide cache** is the 360M enlarged to 30 KV heads with one query each, which only waits for memory.

Whole runs of one program differed by up to 20%, which hid every change below. So the builds were loaded side by side and took turns pass by pass, with a clock around each step that was not kept. A ratio is the median over 10 to 200 such turns. Steps that had not changed then came out within 3% of each other, and mostly within 2%.

## Where the time went
These are ms before any change. They are from the true shape's 6 layers, multiplied by eight where a step belongs to a layer. The limits use 75 GB/s and 1.46 T.

| step | `32` | its limit | `32+3` | its limit |
|---|---|---|---|---|
| attention | 32 | 10, for memory | 76 | 32, for arithmetic |
| rounding its result | 1.3 | | 3.8 | |
| the norm after it | 2.2 | | 7.2 | |
| adding up the experts, and the next norm | 8.0 | 1.3, for memory | 28 | 5.4, for memory |
| sampling every row | 2.4 | 0.3, for memory | 12 | 1.0, for memory |

A profile showed that attention's dot products already ran as fast as those of the matrices, and took only half of the step. The rest was the softmax, preparing queries, storing keys, copying results, and waiting for the one thread that dealt the jobs.

## What changed
1. **Each job finds its own pages.** In every layer, one thread used to lend out the pages of all 480 blocks, and to cut the output into a slice for each job and group. Keys and values are now stored in a step of their own, after which the jobs only read the cache, and each writes a piece of its tokens' rows.
   This undoes [the storing within a job](overlapping-attention.md#the-other-changes), whose gain had never been measurable, and deletes the rule that decided which job owned a block.
2. **The softmax overlaps its steps.** Eight queries find their maxima together, then their exponentials, then their scales. Four vectors of exponentials are in flight at once. A span's sums start from its first page and need no clearing.
3. **The cache is fetched in two stages**, into the L2 cache two pages ahead and into the L1 one page ahead, as [weights now are](streaming-weights.md).
4. **The sampler sweeps a row once.** A pass interleaves its rows, so a row does not stay in a core's caches between the check for NaN and the draw. The check now also notes the highest logit of each 128.

Each row is the time of attention after a change, over its time before it. The first two changes were timed apart only in whole runs, where each seemed to give about half of their gain.

| | the first two changes | two stages | all |
|---|---|---|---|
| true shape, `1` | 0.93 to 0.96 | 0.78 to 0.81 | 0.77 |
| true shape, `32` | 0.83 to 0.88 | 0.90 | 0.75 |
| true shape, `32+1` | | | 0.84 |
| true shape, `32+2` | 0.90 to 0.92 | 0.97 to 0.98 | |
| true shape, `32+3` | | | 0.90 |
| true shape, `32+2` and 100 tokens of a prompt | | | 0.89 |
| enlarged shape, `32` | 0.84 to 0.85 | 0.98 | 0.80 |
| enlarged shape, `32+2` | 0.83 to 0.90 | 1.00 | 0.86 |
| wide cache, `32` | 0.97 | 0.74 | 0.72 |
| wide cache, `128`, from only three turns | 1.04 | 0.87 | 0.91 |
| AVX2, true shape, `32` | 0.93 | 0.93 to 0.95 | |
| AVX2, true shape, `32+2` | 0.95 | 1.00 | |
| AVX2, enlarged shape, `32` | 0.89 | 1.00 | |
| AVX2, enlarged shape, `32+2` | 0.93 | 0.99 to 1.03 | |

On a quieter VM that has only AVX2, the builds with and without these four changes ran alternately five times. These are whole passes in ms, as the median and the range. The ranges overlap, so they show no gain or loss by themselves.

| | `1` | `32` | `32+2` |
|---|---|---|---|
| enlarged shape, before | 12.3 (12.1 to 14.1) | 104 (97 to 121) | 270 (259 to 297) |
| enlarged shape, after | 13.2 (11.0 to 13.7) | 98 (94 to 112) | 263 (251 to 290) |
| true shape with 8 layers, before | 9.9 (9.2 to 10.6) | 56 (53 to 67) | 119 (116 to 146) |
| true shape with 8 layers, after | 9.4 (8.8 to 11.8) | 54 (51 to 63) | 117 (113 to 124) |

With a vocabulary of 151,936, sampling takes 0.90 of its time for 32 rows and 0.77 for 96. With 49,152 it takes 0.99 to 1.04 for 32 rows, and 0.80 to 0.96 for 96.

**The price** is in rounding attention's result, which now reads rows. It takes up to 1.19 times as long, which gives back about a twentieth of the gain. With a standard GGUF file it took 1.4 to 1.6 times as long, before a needless copy was removed, and those passes still took 0.88 to 1.00 of their time.

**No logit changed.** Old and new builds gave the same hash of all logits, with draft trees and prompts, for the true shape, the enlarged one and SmolLM2-135M in Q4_0, with AVX-512 and with AVX2. The portable kernels were compared on the true shape.

## Beside llama.cpp
It was built with `GGML_NATIVE=ON` and GCC 12, from the source in llama-cpp-python 0.3.38, and given huge pages. Both programs ran all 48 layers and the whole vocabulary, with random weights, no drafts and 8 threads. "After" includes the [changes to the products](streaming-weights.md).

    passes MODEL.gguf 8 450 1 8 32
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1 llama-batched-bench -m FILE -t 8 -tb 8 -c 16384 -fa on -pps -npp 446 -ntg 8 -npl 1,8,32

| round | program | 1 stream, ms | 8 streams | 32 streams | prefill, tokens a second |
|---|---|---|---|---|---|
| 1 | draftmesh, before | 28.7 | 84 | 186 | 462 |
| 1 | llama.cpp, Q4_0 | 44.0 | 190 | 650 | 84 |
| 1 | llama.cpp, Q4_0, no flash attention | 46.6 | 242 | 790 | 64 |
| 2 | draftmesh, before | 33.3 | 110 | 228 | 385 |
| 2 | llama.cpp, Q4_K_M | 50.1 | 283 | 782 | 62 |
| 2 | llama.cpp, Q4_K_M, no flash attention | 51.3 | 252 | 891 | 55 |
| 3 | draftmesh, before | 46.3 | 106 | 248 | 372 |
| 3 | draftmesh, after | 30.5 | 89 | 189 | 407 |
| 3 | llama.cpp, Q4_0 | 46.1 | 260 | 843 | 65 |
| 4 | draftmesh, before | 33.6 | 124 | 234 | 400 |
| 4 | draftmesh, after | 35.2 | 108 | 223 | 376 |
| 4 | llama.cpp, Q4_0 | 54.3 | 261 | 775 | 62 |
| 5 | draftmesh, before | 46.6 | 120 | 231 | 357 |
| 5 | draftmesh, after | 51.4 | 126 | 337 | 242 |
| 5 | llama.cpp, Q4_0 | 2,547 | 245 | timed out | 69 |
| 6 | draftmesh, after | 32.3 | 98 | 184 | 411 |
| 6 | llama.cpp, Q4_0, not repacked | 50.9 | 325 | 1,609 | 43 |
| 7 | draftmesh, before | 45.5 | 163 | 390 | 291 |
| 7 | draftmesh, after | 33.2 | 115 | 292 | 313 |
| 7 | llama.cpp, Q4_0 | 83.4 | 286 | 907 | 41 |

llama.cpp's best setting is Q4_0, repacked, with flash attention. Over rounds 3, 4 and 7, the median lead after the changes is **1.5, 2.5 and 3.5** at 1, 8 and 32 streams. Its fastest runs over our fastest after the changes give 1.4, 2.1 and 3.5.
Round 1 gave 1.5, 2.2 and 3.5 before any change, so the earlier estimate of 0.75, 1.5 and 2.1, from four layers on one thread, was too low.

**The machine was overloaded throughout**, and llama.cpp's threads wait at barriers, so a busy host probably costs it more than it costs us. These leads need confirming on an idle machine.
Its file is wholly Q4_0, where ours has 8 bits in attention and the output layer, and our passes include sampling. Both favour it. Its tokens are random where ours are text, which may spread them over a few more experts, and that favours us.

## What stands in the way
**Attention with drafts still takes about twice its limit**, and with none about 2.3 times. Most of the gain went to passes that have no drafts: from `32` to `32+3`, the further tokens' attention went from 18.9 ms to 19.2 in the true shape's 24 layers, and from `32` to `32+2` it went from 64 ms to 58 in the enlarged one.
So drafts make a shorter pass than they did, but **a further token of the true shape is no cheaper**.

Half of the step is dot products, which a busy machine runs at 0.8 of the rate that the limit assumes. Each needs 16 bits, so only a change to the logits could halve them. The other half is a dozen parts, of which none is over a tenth of the step: the softmax, the queries' norms, rotations and rounding, lines that other cores wrote, checksums, and the wait for the last job.

## What failed
| idea | result |
|---|---|
| Winograd's inner product, which is exact here because a query plus a key fits in 16 bits | a loop in assembly took 0.34 ns for each plain instruction's work, against 0.31. Mixing the two forms gave 0.32 |
| splitting each factor into two bytes for `vpdpbusd`, so that no key is widened | 0.31 ns, the same |
| widening a page once for all tiles, and keeping a tile's sums in registers through a whole span | 0.99 to 1.06 with AVX-512 and drafts or the enlarged shape, 0.97 to 1.02 with AVX2, and 1.11 for the true shape with no drafts |
| the same without the widening | 0.96 to 1.09 |
| prefetching the next job's queries and first keys, and this job's output, during the dot products | no gain |
| `prefetchw` for the output, and for rounded activations | no gain. Clearing the cells beforehand made the norms 20% slower |
| prefetching only in a page's first tile | no gain |
| prefetching 128 or 256 lines ahead into the L1 cache | 1 to 10% slower |
| compiling the queries' rotation for widths of 64 and 128 | no gain |
| the norms of eight queries at once, from squares computed beforehand | that part took over twice as long |
| jobs with more KV heads, larger jobs of storing, or more jobs of norms | within the noise |
| huge pages for all activations | no step of a layer changed |
| copying a row of logits before sampling from it | 0.80 for 96 long rows, but up to 1.13 for 32 short ones |
| adding all eight experts to a cell at once, with prefetching | 0.87 of that step. Contiguous cells, with wrong results, gave only 0.73, so the step is limited by moving its bytes |
| the output layer only for the draft tokens that are reached | not built. It takes 4 ms, or 0.22 for each row if that is more. If six drafts in ten are right, three rounds of 32, 19 and 12 rows would save about 5 ms of a `32+2` pass, which is 1% |

An anchor already samples no row behind a rejected draft. Only the `passes` example samples them all.

## Wrong guesses
1. *The dot products were slow with AVX-512.* They were at the machine's rate, and two rewrites of them gained nothing.
2. *A stall on a line that another core wrote could be hidden by a prefetch.* Three kinds of prefetch changed nothing. We think that a virtual CPU shares its core, whose other thread already fills those stalls.
