# A CPU backend

**The problem.** Version 0.1 ran real models through llama.cpp. It had to refuse Q4_K_M files, because their logits
depended on the batch. It could verify only chains of drafts, could not share or copy KV blocks, and gained nothing from
peers at four streams. Each further token in a pass cost about 10 ms on 16 cores, although 70 lines of our own C
computed 8 tokens in the time of one. Speculation pays only if a few more tokens add little to a pass.

## Could a library do it?
Milliseconds a pass for 7.5B weights, on VMs with 8 cores of a Zen 5, all built for that machine. One run each. The VMs share
their cores with other tenants, and equal runs on two of them differed by up to 1.7 times at one token. A star marks a result whose
bits differ from those of one token alone.

| tokens | 1 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| candle 0.11, Q4_0, the products alone | 150 | 582 | 1,182 | 2,362 | 4,680 | 9,323 |
| candle, Q4_K | 81 | 151 | 160 | 223 | 348 | 624 |
| candle, Q6_K | 116 | 160* | 192* | 253* | 415* | 752* |
| rten 0.28, its 4-bit blocks, the products alone | 92 | 900* | 975* | 1,176* | 1,553* | 2,367* |
| the C sketch, the products alone | 55 | 56 | 63 | 111 | 217 | 431 |
| llama.cpp b11434, the whole pass of the widened model | 87 | 117 | 216 | 309 | 597 | 1,122 |
| **ours**, the same, with 512 tokens of context | 59 | 61 | 66 | 111 | 193 | 432 |
| llama.cpp, on another VM: an 8B Llama's layers in Q4_K_M, random weights | 56 | 93 | 161 | 196 | 390 | 749 |
| **ours**, the same, with 512 tokens of context | 60 | 64 | 90 | 102 | 166 | 318 |

On that last file a prompt took 4.6 ms a token, against llama.cpp's 10.7. mistral.rs is built on candle, and was not run. Candle's
Q4_K is laid out as ours is, but a Q4_K_M file also has Q6_K, whose bits change with the batch.

So we wrote the kernels and the pass. Libraries do the rest: `gguf-rs-lib`, `kitoken`, `minijinja`, `rayon`, and `fearless_simd`,
with which the kernels have no unsafe code. Only the byte dot product, the widening of halves and the prefetch are written for each
instruction set. `draftmesh-peer` came to 8.2 MB.

## Decisions
**A lane is an output.** Weights are rearranged at load, without loss, into strips of 32 rows. An output is an exact integer dot
product for each 32 columns, then one fused multiply-add, in column order. A long row is cut into slices by its length alone.

**Attention sums run through the keys one at a time, and a masked key adds an exact zero.** So a draft tree can sit in a scratch
block in any order that has parents first. Even the softmax's total is added that way, since a draft's lane depends on its tree.

**Unpack a group once, for all the tokens.** The first kernel (7e12856) kept the sums of 4 or 6 tokens in registers, and swept the
strip once for each such tile. With AVX2 the compiler spilled 66 vectors a group. The second (0555280) keeps the weights in
registers and the sums in the L1 cache. It is shorter, and gives the same bits. On 16 idle cores of a Zen 3:

| ms | 1 token | 4 | 8 | 16 | 32 | 64 | a prompt's token |
|---|---|---|---|---|---|---|---|
| tiles | 59 | 64 | 99 | 185 | 331 | 619 | 9.6 |
| one sweep | 60 | 64 | 78 | 128 | 268 | 491 | 6.7 |

With AVX-512 the two took the same processor time, on a busy machine. The survey above ran the first.

**Work stealing, and no barriers.** The first version (7e12856) used `spindle`, whose threads all meet after each step. The second
(2115cd9) keeps rayon's threads polling through a pass. On 8 cores, in ms:

| | 1 token | 16 | 64 | 1 token, beside one busy process, on another VM |
|---|---|---|---|---|
| spindle | 102 | 108 | 315 | 523 |
| rayon as it comes | 104 | 125 | 333 | not run |
| rayon, polling | 98 | 105 | 322 | 98 |

**The whole vocabulary is listed**, where 0.1 kept 256 tokens, because grammars and biases need it. The sampler bounds a token's
noise from the leading bits of its hash, and computes it only for the few that could win. `top_k` and `top_p`
[sort nothing](sampler.md#top_k-and-top_p-in-linear-time). A property test holds it to the plain definition, bit for bit.

## Against llama.cpp's results
Perplexity over about 4,090 tokens of English, by `llama-perplexity` and by our example `perplexity`. The files were quantized again
from the two that PyPI has. SmolLM2's width allows K-quants only in one matrix of a layer.

| | SmolLM2 Q4_1 | Q4_0 | Q4_K_M | Q5_K_M | Q6_K | Q8_0 | Gemma 3 Q4_K_M | Q5_K_M | Q6_K |
|---|---|---|---|---|---|---|---|---|---|
| ours | 26.53 | 32.48 | 27.53 | 29.72 | 26.67 | 26.63 | 22.07 | 22.93 | 22.13 |
| llama.cpp | 26.53 | 32.44 | 27.61 | 29.84 | 26.79 | 26.62 | 22.27 | 23.04 | 22.18 |

The largest gap, 0.9%, is llama.cpp's own rounding: with those weights expanded to floats it gives 22.10. On about 30,000 tokens of
prose, code and Chinese, our tokens equalled its for the vocabularies of Llama 2, Llama 3, Qwen 2, GPT-2, Gemma 3 and SmolLM2.
Tekken's was not compared.

## With peers, on a dense model
On the small model widened to 7.8B weights, with 16 cores of a Zen 3 and AVX2, two rounds gave these speed-ups over no peers: 3.00 and 3.06 at one
stream, 1.26 and 1.42 at 4, 0.94 and 0.97 at 8, and 0.95 and 0.90 at 16. The peers had 16 further cores and ran at full speed, and their model was
nearly the target itself, with an agreement of 0.80. A drafter that was trained apart would gain less.

## Wrong guesses
1. *The servers will have AVX-512.* Both idle machines that we were given had only AVX2, for which nothing had been tuned. The first
   run there, with 0.1's scheduler, gave 1.00, 1.70, 1.68 and 1.61 times the server's speed at 1, 4, 8 and 16 streams with no peers, and
   1.8 on a prompt. With peers it gave 2.31, 1.71, 1.52 and 1.37. That led to the second kernel.
2. *A spinning barrier is the fastest way to share a pass.* It is, until one core has a neighbour.
3. *Peers on their own cores cost nothing.* At 16 streams they ran 11,000 steps a wave for 130 to 340 accepted tokens, and the
   anchor was 5 to 10% slower than with none. Each step reads 100 MB over the anchor's memory bus, which is the likely cause.

[gguf-speed.md](gguf-speed.md) has the figures against the server, and those of a whole cluster.
