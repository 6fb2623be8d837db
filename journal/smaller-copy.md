# A smaller copy of the target

**The problem.** A terminal drafts best with the target itself, but may lack the memory for it, and a step takes as long as reading its weights. So an anchor makes a copy with fewer bits. It must do that from the
file that it runs, in the background, with little memory, and to the same bytes as every other anchor.

The copy uses GGUF's own K-quants, whose kernels exist. Each group's levels are the best of 16 least-squares fits, one in each SIMD lane.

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
no more than the noise. A rotated format of 5 bits with one scale for each 256 columns is the next thing to try.
