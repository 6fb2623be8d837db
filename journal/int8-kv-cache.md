# A KV cache of 8 bits

**The problem.** At 128 streams with 400 tokens each, SmolLM2-1.7B reads 10 GB of half-precision cache in a pass, against 1.8 GB of
weights. Attention was a third of the pass. It also read and checksummed a stream's cache once for each six queries.

Times are from 8 virtual cores of a Zen 5 whose other 24 were busy. A plain read of memory gave 51 to 123 GB/s as the neighbours came and
went, so only figures from one alternated run can be compared, and those to about 10%.

## What to round
This was simulated in PyTorch on SmolLM2-135M with float weights, over 3,072 tokens. Keys and values have 8 bits and one scale for each head.

| | KL divergence from float |
|---|---|
| queries of 8 bits | .00150 |
| queries of 14 bits | .00116 |
| queries of 8 bits, all rotated by a Hadamard matrix | .00036 |
| **queries of 14 bits, all rotated** | .00026 |

Queries and softmax weights are 16-bit integers. Every processor multiplies pairs of those exactly, so one kernel serves AVX-512, AVX2 and the
rest. Byte queries would save a quarter of the multiplications with VNNI, and were not built, because decoding waits for memory.
With the rotated weights, the real 1.7B is .00233 from float, over 28,639 tokens.

**Sums over keys are integers, within spans of 256 positions.** So their order does not matter, and a draft token can lie anywhere. One sum for the
whole text would overflow after 512 keys, and would round a long text's small weights to zero. Spans are fixed by position, and are added in order.

## Outlier keys
Qwen 2 adds a bias to its keys, and Qwen 3 and Gemma 3 multiply theirs by a norm's weights. We could get no such model here, so we gave every
layer of SmolLM2-135M outliers that leave its exact results unchanged. Its own keys have a root mean square of about 2.

| root mean square of the bias | KL divergence | root mean square of the weights, over their median | KL divergence |
|---|---|---|---|
| 3 | .0006 | 1.5 | .0004 |
| 10 | .0031 | 3 | .0009 |
| 30 | .0197 | 10 | .0049 |

So a layer keeps half precision if either figure is over 3. **This rule has not been checked on a real Qwen or Gemma.**

## Reading at the speed of memory
The first kernel took one KV head at a time, and so read 2 kB from each block in turn. Two cores got 11 GB/s each, where a plain read gave
them 23. The profile showed waits for keys that had been prefetched, so we think that the processor drops prefetches which come in a burst. A C model
of the reads, with a tree's worth of arithmetic, gave these GB/s:

| | 2 cores | 8 cores |
|---|---|---|
| a head at a time, prefetched in bursts | 30 | 100 |
| the same, one prefetch for each line read | 35 | 113 |
| a block's 32 heads in turn, each head's keys beside its values | 34 | 113 |
| **the same, with all heads' keys together** | 46 | 141 |
| one linear read | 48 | 144 |

In the real kernel, attention took these times, in ms:

| | a head at a time | heads side by side |
|---|---|---|
| 1.7B, 32 streams | 23.8 | 15.1 |
| 1.7B, 128 streams | 85.7 | 64.3 |
| 1.7B, 48 streams with 3 draft tokens each | 39.8 | 30.2 |
| 1.7B in half precision, 32 streams | 40.9 | 27.3 |
| 135M, a prompt of 4,096 tokens | 431 | 505 |

The 64.3 ms are 87 GB/s, and a plain read gave 77 just afterwards. Long prompts lose, and we accepted that, since attention is under a tenth of the 1.7B's
prefill at 400 tokens.

**Checksums** took 3 to 8% of attention as a separate sweep over each span. The kernel now takes each page's while it is in the L1 cache. That step was not timed by itself.

## What failed
- **Two teams of four cores**, so that one multiplies while the other reads its cache. Two processes with 64 streams each took 147 and 163 ms, against 157 and 167 for one with 128.
  That was with the first kernel, and was too little for a second way to run a pass.
- **`vpdpwssds`**, to stop the compiler from splitting `vpdpwssd` in two. The long prompt's attention went from 435 ms to 654.
- **Other prefetch distances** for the first kernel. From 2 to 16 pages they were within 2% at 64 streams.
