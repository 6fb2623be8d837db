# Overlapping attention with products

**The problem.** SmolLM2-1.7B on 8 cores was 1.75 and 1.85 times as fast as OpenVINO at 32 and 128 streams, where the aim was 2. Passes in a real anchor were also slower than the same passes in a benchmark.

Unless they say otherwise, figures are from 8 virtual CPUs of a Zen 5 whose other 24 were overloaded. Two runs of one program differed by up to 20%. Settings that were switched between the passes of one process differed by up to 7% when they were equal.

## Where a pass went
These are ms before any change, with 384 tokens of context.

| | products | attention | storing keys and values | norms and rounding | all |
|---|---|---|---|---|---|
| a prompt of 384 tokens | 258 | 29 | 11 | 24 | 323 |
| 32 streams | 30 | 17 | 3 | 3 | 53 |
| 128 streams | 98 | 92 | 14 | 10 | 199 |

The first guess was that 0.3 ms of each token lay outside the products. It was 0.17 of a prompt token's 0.84, and the rest of the gap was in the products themselves.

## The limits
A loop of nothing but the kernel's loads and dot products gave 3.03 to 3.22 T multiply-adds a second. Plain reads gave 86 to 130 GB/s, and attention got about 60. The cores do not get equal shares: in one run six read 7 GB/s each, and two read 25 and 28.

| aim | the arithmetic | can it be reached here? |
|---|---|---|
| prefill 2.5 times OpenVINO's 710 tokens a second | A prompt token needs 1.56 G multiply-adds, since it skips most of the last layer. With attention, that allows 1,970 tokens a second. | Hardly. 1,775 would need 90% of the peak over a whole pass. |
| an accepted draft token for 0.45 of a decoded one | Both need 1.71 G multiply-adds, or 0.54 ms. A decoded token also reads 42 MB of cache. The ratio is 0.45 at 64 GB/s, and 0.63 at 130, if all else is free. | No, and whatever speeds attention up raises the ratio. |
| 32 cores 2.8 times as fast as 8 | The Zen 3's 32 virtual CPUs have [2.3 times the arithmetic](rotated-weights.md#the-limits) of 8. In the one run without stolen time, 128 streams gave 2.2, and prefill 2.7. | Not on hyperthreads. |
| 1.3 times the limit at 32 tokens | A core multiplies 32 tokens by 12 GB of weights a second. Six cores at 7 GB/s and two at 12 need 26 ms, though the sums of their speeds suggest 18. The products took 30. | Only where cores get equal bandwidth. |

At 384 tokens the limit is 195 ms, and passes took 1.3 to 1.7 times that as the neighbours came and went.

## Two micro-batches side by side
Attention waits for memory, and products wait for arithmetic. [Two independent teams](int8-kv-cache.md#what-failed) had gained little. Nothing kept those from attending at the same time, and neither could help the other. Now the teams take turns at the KV cache,
and a thread with nothing to do takes the other team's jobs. The price is that the weights are read twice. These are ms, switched within one process.

| streams | draft and prompt tokens | one team | two |
|---|---|---|---|
| 32 | 0 | 46 | 56 |
| 64 | 0 | 101 | 112 |
| 32 | 32 | 65 | 68 |
| 32 | 64 | 89 | 89 |
| 32 | 96 | 120 | 118 |
| 1 | 380 | 263 | 255 |
| 128 | 0 | 181 | 178 |
| 128 | 75 | 244 | 226 |
| 128 | 356 | 465 | 441 |

So two teams are used from 96 tokens up. We had expected 20% at 128 streams with a prompt, and got 8. The likely cause is that the products then wait for their weights, behind the other team's reads.

## The other changes
- **No allocation in a job.** An anchor limits malloc to four arenas, which benchmarks did not. Its model threads slept on each other's locks, and were switched in 13,900 times a second.
- **Helpers stay awake for 2 ms, and a target shares them with its draft model.** These and the first change were not timed apart. Together they cut those switches to 1,300, and the cores' idle time from 4% to nearly none.
- **A job stores the keys and values that only it reads**, which saves fetching the last page twice. That is 3 to 5% of the bytes of a pass of decoding. The gain could not be told from the noise.

| TPOT of a real anchor at p50, ms, in alternated rounds | before | after | OpenVINO |
|---|---|---|---|
| 1 client | 26.9, 27.0, 22.0 | 22.5, 19.4, 24.7, 22.8 | |
| 32 clients | 89, 73, 61 | 78, 70, 85 | 163, 158, 195 |
| 128 clients | 312 | 300, 251 | 561, 643 |

So the ratio is 2.1 to 2.3 at 32 clients, and 1.9 and 2.6 at 128. **That does not show that the aim is met.** The machine's load cost OpenVINO more than us: the old code had 1.8 to 3.2 at 32 clients in the same rounds.
Further runs at 32 gave 83 and 101 ms before, and 79, 83 and 82 after. Over all runs the medians are 83 and 81, so **no gain was shown at 32 clients**.

Requests got 429 in two runs of the old code, and in the new code's first at 128 clients. Prefill did not change beyond its noise. It was 730 to 1,240 tokens a second, against OpenVINO's 390 to 670.

## What failed
| change | result |
|---|---|
| prefetching a tile's outputs, or weights two blocks ahead | within 3% |
| micro-batches of 96 tokens, not 192 | 8% slower for a prompt of 380 |
| tiles of 3 or 4 tokens with AVX2, not 2 | 2% slower |
| attention jobs of half or a quarter of the size | within the noise |
| `SCHED_BATCH` for a whole anchor, so that other threads do not interrupt a job | its threads still waited for 18% of the time at 32 streams, against 13% in a benchmark |

Winograd's inner product would let the Zen 5's adders do a third of the products. It was not built, because it needs sums of a weight and an input to fit in a byte, and we estimated a KL divergence of 0.005 from the coarser steps.
Rounding the gate's results in the job that makes them was not built either. That whole step is under 3% of a prefill.
