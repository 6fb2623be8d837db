# A smaller copy of the target

**The problem.** A terminal drafts best with the target itself, but may lack the memory for it, and a step takes as long as reading its weights. So an anchor makes a copy with fewer bits. It must do that from the
file that it runs, in the background, with little memory, and to the same bytes as every other anchor.

The first copy used GGUF's own K-quants, whose kernels existed; [the present one](#rotated-weights-of-5-bits) does not. Each group's levels were the best of 16 least-squares fits, one in each SIMD lane.

## Where the bits go
Agreement is the chance of sampling the target's token with shared noise, at temperature 0.7. It is computed from the logits of SmolLM2-1.7B at 2,727 positions of replies, the same that chose the mix.

| | MB | agreement |
|---|---|---|
| all in 4 bits | 964 | 0.831 |
| the output matrix in 5 | 977 | 0.847 |
| and the values' matrix in 5 | 989 | 0.865 |
| and `down` in 5 | 1,040 | 0.882 |
| the first two in 6, and `down` in 5 | 1,067 | 0.894 |
| **and the rest of attention in 5** | 1,104 | 0.908 |
| all in 5 | 1,178 | 0.914 |

The wrong guess was that plain 4 bits would agree 0.9 of the time, as a published Q4_K_M file does.

## What was not built
These were simulated on four layers, as the squared error of a product's output against that of plain rounding to 4 bits.

| | queries | values | `up` | `down` | output |
|---|---|---|---|---|---|
| a Hadamard rotation | 0.8–1.0 | 0.9–1.0 | 1.0 | 1.0 | 1.3 |
| scaling columns by measured activations, as AWQ does | 0.3–0.5 | 0.2–0.5 | 0.8–0.9 | 0.9–1.0 | 0.5 |
| GPTQ in blocks of 256 columns, from about 1,000 tokens | 0.7–0.9 | 0.6–0.8 | 0.9–1.0 | 1.1 | 0.7 |

Calibration helps mainly the small matrices, for which another bit is cheap. It would also need a second copy of the model in an anchor's memory.

## Speed
The second wrong guess was that a step is bound by memory. On two threads of a Zen 5 held to AVX2, a step took 36 ms with the copy and 32 with the target, and 32 tokens took 261 ms against 240. That server gives
each thread 30 GB/s, and unpacking K-quants takes longer than reading them. A desktop with less bandwidth should gain up to the ratio of the sizes, 1.6, but none was measured. A path for single tokens that spills no registers gained
no more than the noise.

## Rotated weights of 5 bits
Two designs were then built. One keeps the K-quants, with a path for single tokens and prefetches into the L1 cache (808f88e0). Switched within one process on the Zen 5, the prefetches took a step from 50.0 ms to 45.6, and the path to 44.0.
Standard GGUF files keep both gains.

The other has the target's rotation and scales, with 5 bits. The values' matrix and the output's keep 8. Up to four tokens are multiplied as the weights are unpacked. For more, each block is widened to 8 bits for the target's kernels,
which took 46 ms against 38 at two tokens, and 56 against 50 at four. Eight quants are unpacked with one mask, because the encoder allows for the stray bits that an exclusive or lets through.

Agreement is over 3,355 positions that had chosen neither format. Speeds are for two threads of a Zen 3, in the one of three runs from which the host stole no time.

| | MB | agreement | a step of 1 token, ms | of 2 | of 4 | of 8 | prefill, tokens a second |
|---|---|---|---|---|---|---|---|
| the target | 1,727 | 1 | 55 | 51 | 59 | 87 | 138 |
| K-quants, with the new path | 1,104 | 0.910 | 30 | 40 | 59 | 100 | 111 |
| **rotated, 5 bits** | 1,161 | 0.910 | 38 | 37 | 52 | 96 | 133 |

The copy takes about 15 s to make on one core.

In the other two runs, one token took 39 and 50 ms with K-quants, and 41 and 43 with 5 bits. Prefill was 90 and 97 against 105 and 88. On the busy Zen 5, the steps of all three were within the noise of each other.
So **this is a narrow choice**. We took the rotated format because a terminal must prefill before it can draft at all, and it needs less code for rounding.

The wrong guess was that it would be 1.35 times as fast as K-quants for one token. Both now read about 30 GB/s on two threads, as the target does, so only fewer bytes would help. Its first kernel was slower than the target's,
because the compiler turned a plain loop over the inputs' bytes into scalar code.
