# Rotated 8-bit weights

**The problem.** At 128 streams, products took 42% of a pass. Q8_0 has a scale for each 32 columns, so its kernel converts, scales, loads and stores a sum after every eight dot
products. With a scale for each 256 columns, the integer sums of several tokens can stay in registers. An earlier simulation had shown that this needs a Hadamard rotation, because a
few activations are hundreds of times larger than the rest.

All figures are for SmolLM2-1.7B, which multiplies by 1.71 G weights, unless they say otherwise.

## The limits
| 8 virtual CPUs | multiply-adds a second | memory |
|---|---|---|
| a Zen 5 with VNNI, while its other 24 were compiling | 3.5 T at best; 2.6 to 3.6 T as measured | 57 to 149 GB/s |
| a Zen 3 with AVX2, idle, at two multiplications for 32 products | 0.40 to 0.70 T | 72 to 89 GB/s |

Both report one thread for each core, but their virtual CPUs behave as hyperthreads that the host moves about. On the Zen 5 one gives 435 G a second, and at times two fall to 220 G together.
A cache line takes 48 ns between some pairs and 230 ns between others. On the Zen 3, 32 virtual CPUs gave 1.58 T, only 2.3 times the best that 8 gave.

## The format
A row is cut into blocks of 256 columns. Each block's columns get fixed random signs and a Hadamard transform, and are rounded to bytes with one scale in bfloat16. Activations are treated alike.
A shorter last block gets transforms of the largest power of two that divides its length, so widths of 576 and 960 need no padding.

**The rounding is limited so that AVX2 can add in 16 bits.** Its `vpmaddubsw` saturates when 8-bit weights meet 8-bit inputs, and the usual remedy costs a further instruction. Instead a block's scale is raised until
no two neighbouring weights add up to more than 128. Widening each result still took a second multiplication. So the Euclidean length of the 16 weights that meet in one 16-bit lane of a group is limited to 161, and that of
the inputs to 203. Their dot product then fits, and a group is widened once. Rotated values are nearly Gaussian, so the limits only make the steps a little coarser. A file that breaks them is refused.

| | KL divergence from float, 28,639 tokens |
|---|---|
| Q8_0, with a KV cache in half precision | 0.00176 |
| rotated, with the limit on pairs and an 8-bit KV cache | 0.00233 |
| the same, with the limits on lengths | 0.00285 |

The last row's first choice was the float model's for 97.3% of the tokens, and Q8_0's for 97.9%. The two files have 1,727 and 1,820 MB, and with many streams the conversion was about 1.5 times as fast.

The allowance was Q8_0's plus 0.002. One scale for a whole row was not tried: scaling is about 3% of the kernel's instructions, so it could gain little.

## What each change gained
Two runs of one program differed by up to 8% on the Zen 5, and by more at one token. So the smaller changes were switched on and off between the passes of one process, which resolves about 2%.

| change | measured on | before, ms | after, ms |
|---|---|---|---|
| the format, against Q8_0 | 128 tokens, 8 threads of VNNI | 167 | 104 |
| the format with the limit on pairs, against Q8_0 | 32 tokens, 4 threads of AVX2 | 190 | 132 |
| the limits on lengths | 128 tokens, 8 threads of AVX2 on the Zen 5 | 355 | 248 |
| one call for all full tiles, and no clearing of outputs | 128 tokens, 8 threads of VNNI | 124 | 108 |
| a whole block's rotation in registers | the same; that step alone | 3.4 | 1.8 |

| change | gain |
|---|---|
| prefetching weights into the L1 cache, not the L2 | 1 to 5% |
| prefetching inputs two tiles ahead | 4% at 128 tokens, and none at 32 |
| one run of tokens for each thread in a norm, not two | the same |
| prefetching two blocks ahead, or half a block | a loss of 1 to 3% |
| micro-batches of 64, 256 or 512 tokens, not 192 | a loss of 3 to 7% at 512 tokens |
| tiles of 12 tokens, not 8, in separate runs | none |

A strip's checksum is added up while its last tile has the weights in registers. Switching that off gained 2.1 and 2.7% at 32 tokens. At 128 tokens two runs gave 0 and 6%, and a profile put it at 1%.

## Against the limits
Whole passes with short contexts, in ms, as medians of three runs. The limit is the greater of the time to read the weights, at the median of those runs' bandwidths, and the time to multiply by them at the best rate.

| tokens | 1 | 8 | 32 | 128 | 512 |
|---|---|---|---|---|---|
| Zen 5, the limit | 14.5 | 14.5 | 15.7 | 63 | 252 |
| Zen 5, measured | 13.7 | 15.5 | 26.3 | 95 | 367 |
| Zen 3, the limit | 20 | 20 | 79 | 315 | 1,259 |
| Zen 3, measured before the limits on lengths | 25 | 34 | 109 | 374 | 1,453 |

**The aim of 1.3 times the limit is missed on the Zen 5 from 32 tokens up**, where the ratios are 1.7, 1.5 and 1.5, and on the Zen 3 at 8 and 32 tokens. At 128 tokens on the Zen 5, the kernel had 76% of the time, and ran at about 80% of the best rate on cores that it shared with
compilers. Waiting took 8%, and attention, rounding and SiLU most of the rest. No idle Zen 5 could be had. Each machine is furthest off where both of its limits are equal. The bandwidth drifts, which is how one time is below its limit.

On the Zen 3, with 400 tokens of context and 128 streams, a pass went from 840 ms to 475 on 8 threads, the new attention included. On 32 threads it took 207 ms. That is 2.3 times as fast, where the aim was 2.8, but it is what that machine's arithmetic allows.

## AMX
Neither machine has it. The tile kernel is written against a trait of four instructions, and tested with a software model of them. The real ones are in one small file of assembly, **which has never been run**. So AMX is used only when it is asked for.
A prototype in C, on a Xeon, took 58 ms for the products of 128 tokens against 138 with VNNI, and 174 against 536 for 512. It overlapped the scaling of one tile with the next one's products, which this kernel does not, since that could not be tuned here.

## Wrong guesses
1. *AVX2 needs two multiplications for 32 products.* The first kernel came within 1.2 times of that limit, and looked finished. The limit belonged to the format, and not to the processor.
2. *The check against the portable kernels would only ever guard AMX.* It refused the first build of the second AVX2 kernel, which had been started on a file without the limits on lengths.
3. *The tests against `transformers` would pass as they were.* Their weights were exact in Q8_0, and now had twice the error. They keep their tolerance on a copy in which each rotated row is replaced by its original, and check the real file more loosely.
