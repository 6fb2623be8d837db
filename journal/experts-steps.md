# The steps of a mixture's layer

**The problem.** A mixture's pass should take no more than 1.25 times the greater of its memory time and its arithmetic time. With 133 streams on 32 cores, 12 layers of Qwen3-30B-A3B's shape took 89 ms, where their bytes need at most 45.

All figures are from VMs of a Zen 3 (AVX2). Plain reads gave 102 to 117 GB/s on their 32 virtual CPUs, and 83 to 105 on 8. A loop of nothing but the kernel's two instructions gave 2.9 to 3.9 T multiply-adds a second on 32, and 1.1 to 1.3 on 8.
Steps were timed by a clock around each on the calling thread, in a build that was not kept.

## Where the pass went
These are ms for those 12 layers in 5 bits, with 133 streams and 200 tokens of context. Each column is one run, and both are from one VM.

| step | before | with the first version of the change |
|---|---|---|
| the experts' products | 41 | 46 |
| gathering their inputs, and rounding their hidden values | 4 | within the products |
| the router | 5 | 2 |
| one thread alone, mostly allocating and freeing | 7 | 2 |
| the products of attention and of the output | 22 | 22 |
| attention | 7 | 7 |
| norms, adding up the experts, and other rounding | 5 | 5 |
| the whole pass | 93 | 85 |

Our guess was that the experts' own products were slow, for want of prefetching across jobs. That was wrong on 32 cores, where they already ran at about the speed of memory.

- **The router** scored one token at a time, so it read its 1 MB again for each. A job now scores six tokens with each column that it loads. A lane adds the same terms in the same order.
- **Nothing is allocated for an expert or a token.** A counting sort gives each expert a range of rows, in buffers that serve every layer.
- **A thread gathers an expert's inputs where it multiplies them,** and keeps them for its next job. Jobs are cut by their cost, so a busy expert has more of them.

## What failed
The first version also rounded the hidden values inside the jobs of `down`, to save a step. Every thread that shared a busy expert then rounded all its rows. That took 4.6% of the profile, about three times the work, so rounding is a step again.
A layer therefore has five steps where it had six.

These settings were switched between the passes of one process. Each figure is the median of nine passes on 32 threads, in ms. None mattered, on 8 threads either.

| streams | as it is, twice | prefetching an expert's first lines | 8 jobs a thread, not 32 | 64 jobs | polling 16 times as long |
|---|---|---|---|---|---|
| 1 | 7.1, 7.3 | 7.2 | 7.1 | 7.1 | 7.1 |
| 16 | 25.6, 24.9 | 26.3 | 26.2 | 26.2 | 25.0 |
| 133 | 78.4, 79.5 | 78.4 | 79.5 | 79.4 | 78.6 |

## A true shape that read too few experts
At 16 streams, all 48 layers of the random shape spent 66 ms on their experts, and the enlarged mixture spent 120. Attention's average of the context grew from one random layer to the next, until all tokens looked alike to the routers.
The matrices that add to the residual stream are now a hundred times smaller. The figures above are from before that. The `passes` example also gave every stream the same draft tokens, and repeated one pass, so it now reads on through real text.

## The aim is missed
With 133 streams, the 12 layers took 79 ms on 32 threads, which is at least 1.7 times their memory time. On 8 threads the first version took 186 ms, which is 2.3 times the 80 that their 104 G multiply-adds need at the loop's speed.
The experts wait for memory and the other products wait for arithmetic, so the two times add up. Two micro-batches could overlap them, but each would read nearly all the experts again.

Old and new were run once each, and not alternated three times. The trained granite-3.1-1b-a400m took 21 and 62 ms before for 16 and 133 streams on 32 threads, and 20 and 60 with the first version, which is a tie.
Its logits over 1,100 tokens have the same bits as before.

## Other families
These are ms for a few layers of each true shape, on 32 threads, in 5 bits and with a vocabulary of 49,152. Each is from one run, before the random shapes' routing was mended, so the larger passes read too few experts.

| shape | layers | 1 stream | 16 | 128 | 1 at 8,000 tokens | 4 at 8,000 tokens |
|---|---|---|---|---|---|---|
| Qwen 3.5 35B-A3B | 4 of 40 | 4 | 15 | 59 | not timed | not timed |
| Gemma 4 26B-A4B | 6 of 30 | 7 | 26 | 75 | 8 | 16 |
| gpt-oss-20b | 2 of 24 | 3 | 11 | 29 | not timed | not timed |

We had expected the sampler to be slow for large vocabularies. With 151,936 tokens it took 0.4 ms of a pass of 37 for one stream, and 8 of 600 for 128, so it is unchanged.

## The enlarged mixture's cost
It should be within a tenth of the true shape's, and **that has not been shown**. These are ms on 8 threads, in 5 bits, from one run each. The true shape is the one that read too few experts, so it must be timed again, and in 4 bits.

| streams | 1 | 16 | 32 | 128 |
|---|---|---|---|---|
| Qwen3-30B-A3B's shape | 37 | 115 | 187 | 593 |
| enlarged, with 14 copies of each query head and 2 of each KV head | 29 | 171 | 262 | 679 |
| with 9 copies and 1 | 27 | 169 | 249 | 607 |

At one stream routing does not matter, and the enlarged mixture is a fifth too cheap, because its output matrix is a sixth of the size. More copies of the heads would mend that only by making the large passes dearer still, so the script is unchanged.

## The finished steps
These are ms for a forward pass on one quiet VM of a Zen 3, with 200 tokens of context. The builds before and after this work were run alternately, and had a clock around each step. Random shapes have 4 bits.

| model | cores | streams | before | after |
|---|---|---|---|---|
| the trained Granite | 32 | 16 | 17, 17, 15 | 14, 14, 14 |
| the trained Granite | 32 | 133 | 64, 61, 59 | 57, 55, 52 |
| 12 layers of the 30B | 32 | 133 | 112, 91, 87 | 90, 86, 79 |
| 12 layers of the 30B | 8 | 133 | 207, 187, 181 | 173, 174, 172 |
| 12 layers of the 30B, with 8,000 tokens of context | 32 | 1 | 18, 19, 16 | 11, 11, 10 |
| a few layers of Qwen 3.5 35B-A3B | 8 | 128 | 129, 110, 114 | 100, 97, 101 |
| SmolLM2-1.7B, with 400 of context and [101 tokens of a prompt](whole-server.md) | 32 | 132 | 245, 237, 238 | 238, 220, 221 |

The whole models ran once each. That VM read 116 GB/s on 32 cores and 99 on 8, and did 3.5 and 1.3 T multiply-adds a second.

| streams | 1 | 16 | 32 | 128 |
|---|---|---|---|---|
| the 30B's true shape, 32 cores | 42 | 135 | 179 | 331 |
| the 30B's true shape, 8 cores | 31 | 163 | 254 | 676 |
| [the enlarged mixture](enlarged-models.md), 8 cores | 32 | 157 | 230 | 689 |

So the enlarged mixture costs within a tenth of the true shape. **The aim of 1.25 times the limit is missed.** By our count of the bytes and the products, the true shape takes about 1.5 times its limit at 16 streams, and 2.1 to 2.2 times at 128.
At 128 streams on 32 cores the experts took 171 ms, which is near the time to read them. The other products took 98 and attention 28, and neither overlaps with the experts' reads.
