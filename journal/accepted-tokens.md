# What an accepted draft token costs

**The problem.** On SmolLM2-1.7B an accepted draft token cost 4.4 ms and a decoded one 5.1, so drafts gained nothing in a batch. Of the 4.4, copying
the token's keys and values took 1.2 ms and sampling 0.4, both on one thread. The machine and its noise are described in [int8-kv-cache.md](int8-kv-cache.md).

| change | before | after |
|---|---|---|
| Write the first chain of drafts straight into the block table, and sample on all threads (128 streams, 3 accepted tokens each) | 196 ms | 14 ms |
| Copy other accepted tokens on all threads, and sample likewise (32 streams, 2 each) | 38 ms | 7.5 ms |
| Bound the noise of 128 tokens at once, with SIMD (one sample) | 200 µs | 85 µs |
| Export a block on all threads | 1.8 ms | 0.7 ms |

The hashes of exported and imported blocks, and the candidates of the anchor's own drafts, also moved to all threads. Those were not timed by themselves.

The greatest Gumbel noise is 37, which is 26 logits at a temperature of 0.7, so that bound alone skips little. The sampler therefore hashes a chunk's
tokens with SIMD, and bounds the chunk by its highest logit and its highest hash.

**The output head is computed for every draft node.** It took 4.1 ms of a pass of 157, which is 0.03 ms a token. If half of 384 draft nodes
were never reached, skipping them would save 6 ms of about 450. Each level of the trees would then read the head's 100 MB again, which takes 1 ms, so small
passes would lose. We did not build it.

## The result
`passes MODEL 8 400 ...`, the example in `crates/cpu`, in ms for a whole pass. Each cell has two alternated rounds.

| streams, and accepted drafts each | Q8_0 before | Q8_0 now | converted | limit, converted |
|---|---|---|---|---|
| 32 | 91, 121 | 58, 65 | 51, 41 | 37 |
| 32, with 3 | 316, 309 | 168, 190 | 147, 116 | 79 |
| 128 | 417, 374 | 274, 229 | 172, 198 | 128 |
| 128, with 3 | 1,063, 1,197 | 640, 641 | 639, 478 | 316 |

These include the new products and thread pool. The limit is for 85 GB/s and eight whole cores. During this run some of them shared a physical core, and a loop of
multiplications reached half its rate. An accepted token cost 0.7 to 1.2 ms and one more stream 1.3 to 1.6, which is too noisy to give their ratio.

**An accepted token cannot cost 0.45 of a decoded one here.** Both need the same products, which take at least 0.49 ms with VNNI on these cores. Only a decoded token reads
a cache, of 43 MB, which takes 0.36 to 0.54 ms at 120 to 80 GB/s. So at the limits the ratio is 0.48 to 0.58, and faster attention raises it. It falls with longer
contexts, or with faster products.

## A serving anchor
With 32 and 128 streams over HTTP, and contexts of about 150 tokens, the model was in passes for 98% of the time or more. Exports to a standby took 1%.
Inside passes the threads waited for about a fifth of the time, partly while one of them cleared a new huge page. With new slabs faulted in on all threads, that was
14 to 18%. Those runs were not alternated, and the clients and the gateway shared the cores.
