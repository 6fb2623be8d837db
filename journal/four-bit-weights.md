# Weights of 4 bits for a target

**The problem.** With 8 bits, a mixture of 30B weights takes 31 GB, and one stream waits for every byte that it reads. llama.cpp in Q4_0 was quicker than we were for one stream, since it read 57% as much.
The aims were 1.3 times its speed for one stream at no greater KL divergence, twice its speed for 8 and 32 streams, and a cheaper further token in a pass.

## The limits
These are for one core of a Zen 4, and one block of 32 rows by 256 columns, which has 4,224 bytes with 4 bits and 8,320 with 8.

| | vector operations for each token | their least time, ns |
|---|---|---|
| AVX-512: 128 `vpdpbusd`, with any width of weights | 128 | 36 |
| AVX2: 256 `vpmaddubsw` and as many additions, in a loop with nothing else | 512 | 46 |
| AVX2 with 8 bits, which widens its sums after each group | 592 | 53 |
| AVX2 with 4 bits, which widens after two groups | 568 | 51 |

**So narrow weights cannot make a further token much cheaper.** VNNI multiplies bytes whatever they hold. AVX2 needs an addition for each multiplication, and the 8-bit kernel had already got rid of seven of eight widenings.
What narrow weights halve is the time to read them, so they help while a pass has few tokens for each matrix: with few streams, or with a mixture of experts.

## The format
It has the blocks, the rotation and the scales of [8 bits](rotated-weights.md), so the two kinds of matrix share their inputs. Each weight is the index of one of 16 levels: ±1, 3, 5, 7, 9, 12, 15 and 20.
A block's scale is the best of nine least-squares fits. That makes 4.125 bits a weight. The values' matrix and the output's keep 8 bits, as in [the smaller copy](smaller-copy.md).

| levels for Gaussian values | squared error |
|---|---|
| evenly spaced | 0.0115 |
| these | 0.0097 |
| these, with each block's best scale | 0.0087 |

The largest level is 20 because two groups then fit in a 16-bit sum, given the limit that the inputs already have. So the weights need no limit of their own, and no file has to be checked for one.

## Where the error came from
This is the KL divergence of SmolLM2-1.7B from its float model, over 2,628 tokens of eight chats that were used only for these choices. Its standard error is about 7%, but all rows share their chats.

| | MB | KL divergence |
|---|---|---|
| llama.cpp's Q4_0 | 991 | 0.118 |
| llama.cpp's Q4_K_M | 1,056 | 0.094 |
| all in 4 bits | 884 | 0.241 |
| the values' matrix in 8, and the output's in 5 | 945 | 0.136 |
| both in 8 | 983 | 0.121 |
| that, with scales that leave a product unbiased | 983 | 0.122 |
| that, with the keys' matrix in 8 | 1,032 | 0.116 |
| that, with attention's output in 8 | 1,032 | 0.114 |
| that, with `down` in 5 | 1,030 | 0.077 |
| that, with `down` in 8 in layers 1 and 7 only | 999 | 0.080 |
| **that, with error feedback for six neurons** | 983 | 0.080 |
| the smaller copy's 5 bits, from the checkpoint | 1,160 | 0.040 |

Each row that begins with "that" changes only one thing in the row "both in 8".

The first version was no better than Q4_0, and `down` was the cause. In layers 1 and 7, a few neurons have *massive activations* at a few tokens, where the noise of `down` is ten thousand times what it usually is, relative to the residual stream.
**Those neurons can be found without any text.** The product of the squared lengths of a neuron's rows in `gate` and `up` was 295 and 385 times its layer's mean there, and in most layers the largest was under 10 times.
The same test finds the one such layer of SmolLM3-3B, with 1,515. It also picks a late layer in both models, where it does no harm, and 13 neurons of Granite's experts.

For a block that has such a column, the conversion rounds again up to 16 times. Each time it moves that one weight against its last error before the rotation, which tips only the values that were nearly halfway between two levels.
The column's error falls ten times, and the block's squared error rises by 1%. It costs no byte and nothing in a pass. With a shorter transform the gain is less: four times with 32 points.

### What was not built
- **Weighting all columns by what the weights suggest.** With the activations of three chats, we computed what error feedback would leave of each product's squared error. The norm's weights as a guide left 0.4 to 1.2 of it for queries, but
  1.3 to 2.2 for `gate` and `up`, which is worse than no guide. The columns' own lengths helped reliably only for the values' matrix.
- **Calibration on text.** The true sizes of the inputs would leave 0.2 to 0.4 in attention's inputs, and 0.6 to 0.9 in most feed-forward networks. A conversion would have to run the whole model first, in twice the memory.
- **Finer scales.** After the rotation a block's groups differ only by chance. A scale for each 32 weights lowers the squared error from 0.0087 to 0.0066, for 0.4 more bits, and those bits would gain more as further levels. The sums could not stay in registers either.

## The kernels
AVX-512 looks up 64 levels with one `vpermb`, inside the loop of the 8-bit kernel, and adds up the checksum there too. AVX2 has a kernel of its own, whose weights are unsigned, so that its correction depends only on the inputs and is computed once as they are rounded.
From five tokens on, it looks up a block's levels once, into the L1 cache, which [its first tile now does](further-tokens.md). It adds up the checksum just after each block. AMX gets each block widened to 8 bits, and has not been run.

These are the least times of one block from the L2 cache, with its checksum, in ns, on a busy Zen 4. The choice that was kept is in bold.

| tokens | 1 | 2 | 4 | 8 | 16 | 32 | 192 |
|---|---|---|---|---|---|---|---|
| AVX-512, 8 bits | 142 | 158 | 198 | 339 | 613 | 1,193 | 6,988 |
| 4 bits, looked up by every tile | **110** | **127** | **188** | **327** | **605** | **1,183** | 6,971 |
| 4 bits, widened once | 238 | 248 | 322 | 476 | 721 | 1,301 | **7,090** |
| AVX2, 8 bits | 139 | 247 | 397 | 610 | 1,051 | 1,915 | 10,534 |
| 4 bits, looked up by every tile | **159** | **203** | **358** | 672 | 1,280 | 2,497 | 14,629 |
| 4 bits, widened once | 212 | 257 | 358 | **589** | **1,032** | **1,910** | **10,767** |

A Zen 4 does the shuffles on ports that the multiplications leave free. A Xeon does not, so from 96 tokens on AVX-512 widens too. That threshold is a guess, since no Xeon was timed.
Tiles of three tokens were 7% slower than tiles of four with AVX2. The first AVX2 kernel was 13% slower than the 8-bit one at 192 tokens, since its loop was not unrolled and the compiler moved its sums about.

Unrolling the tile of four that looks levels up then took it from 358 ns to 330.

## A mixture
On granite-3.1-1b-a400m, with the chats of [the published table](../docs/real-models.md#8-bits-or-4), the rule for dense models gave a KL divergence of 0.106 at 723 MB. The keys' matrix in 8 bits made that 0.092, and attention's output 0.093.
All of attention in 8 bits gave 0.064, at 754 MB. So only a mixture's experts get 4 bits. By computation, one stream of Qwen3-30B-A3B then reads 2.15 GB and not 1.75, against 3.05 with 8 bits. With 16 streams the difference is 4%.

## Whole passes
[The manual](real-benchmark.md#beside-llamacpp-and-with-4-bits) has the comparison with llama.cpp. These are from the same three rounds on a Zen 3, for one stream with drafts. Other tenants slowed the third round.

| tokens in the pass | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 8 bits, ms | 30.0, 27.1, 24.5 | 30.3, 28.1, 27.6 | 33.4, 30.4, 32.5 | 35.8, 32.1, 40.9 | 46.3, 48.3, 60.6 |
| 4 bits, ms | 15.7, 15.5, 16.9 | 16.6, 16.0, 18.1 | 20.4, 19.0, 26.8 | 26.5, 27.4, 39.2 | 47.9, 47.6, 69.6 |

Both formats read about 65 GB/s for one token, and both pay 2.6 ms for a token once arithmetic is the limit. With 4 bits that limit is reached at about four tokens and not eight. So drafts gain *less* in proportion, though every pass up to 16 tokens is as quick or quicker.
At four tokens a pass is a quarter above its memory time, since looking up the levels and the checksum cost AVX2 as much as two and a half tokens.

**The aim for one stream was missed, at 1.2 times llama.cpp's speed and not 1.3.** The two files are equally large, so all of our lead is in bandwidth, and the gain in accuracy was kept. With 5 bits in the output's matrix a pass would read 4% less, for 13% more divergence.

llama.cpp's six settings gave these times, in ms. Each ran once, and the last two were in the slow round.

| streams | 1 | 8 | 32 |
|---|---|---|---|
| no flash attention | 19.0 | 89 | 297 |
| flash attention | 23.5 | 121 | 372 |
| no flash attention, and keys in Q8_0 | 30.4 | 128 | 421 |
| flash attention, and keys and values in Q8_0 | 23.0 | 111 | 386 |
| no flash attention, with pinned threads that poll | 21.8 | 172 | 460 |
| flash attention, with the same | 30.4 | 150 | 432 |

A comparison through both servers ran out of time, and so did one of prefetch distances. The distance is still that of 8 bits, and is the first thing to try for one stream.

## The default
A model of over 16 billion weights gets 4 bits in a new cluster, and any other gets 8. Small models lose much by 4 bits, and a dense one gains little once it has many streams. A large one needs the memory, and was already too large to be offered to terminals.
The rule does not look at the machine, so that two cells which are given one name get one model. **No model of that size had its quality measured.**

Only `init` and `up` choose. `model` and `restore` keep the cluster's format. Every other command keeps 8 bits unless it is told otherwise, since an anchor that is started by hand must go on getting the file that release 0.3 made. The ledger records the format of the file that is loaded, and not the flag.

## Wrong guesses
1. *AVX2 could add many more products in 16 bits, so a further token would be much cheaper.* The bound was 4%, and the kernel ties with the 8-bit one.
2. *The rotation would make 4.1 bits as good as Q4_0's 4.5.* It was twice as bad, until three things had been protected.
3. *Outliers could be seen in `down` itself.* Its largest weight is 70 times its root mean square in the two bad layers, but up to 51 and 65 in sound layers of the two models.
