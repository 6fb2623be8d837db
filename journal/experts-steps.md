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
