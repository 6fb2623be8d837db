# Early figures for GGUF files, against llama.cpp

These were the manual's figures before a real pair of models could be had. [The real benchmark](real-benchmark.md) replaced them.

Unless a section says otherwise, each anchor was a VM with 8 cores of a Zen 5 and AVX-512. llama.cpp's server (b11434) got the same cores, file and requests, and its best settings for each load.
Each client asks again as soon as its reply of 96 tokens ends. Times are the TPOT at p50, as the median of three rounds. The VMs' speed drifted, so **a ratio within a fifth of 1 is a tie**.
The builds that were timed had no checksums on the weights and the KV cache, which add up to a fifth to a small model's passes. The scripts that made the models and ran them are in `benchmark/real` at d5a60263.

## Without drafts

These files have the true shapes and vocabularies of two models in Q4_K_M, with random weights.

| model | context, tokens | streams | llama.cpp, ms | draftmesh, ms |
|---|---|---|---|---|
| Llama 3.1 8B | 200 | 1 | 85 | 93 |
| | | 4 | 137 | 107 |
| | | 16 | 380 | 149 |
| | 2,000 | 1 | 102 | 97 |
| | | 4 | 192 | 136 |
| Qwen3-30B-A3B | 200 | 1 | 64 | 47 |
| | | 4 | 171 | 124 |
| | | 16 | 542 | 284 |
| | 2,000 | 1 | 61 | 65 |
| | | 4 | 199 | 173 |

## With peers, on a dense model

Drafting needs real text, so this target is SmolLM2-135M **widened to 7.8B weights**, on 16 cores of a Zen 3 with AVX2. The peers had 16 further cores, and their small model agreed 0.80 of the time.
**They help only while a pass waits for memory**, which is up to about four streams.

| streams | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| speed-up, first round | 3.00 | 1.26 | 0.94 | 0.95 |
| speed-up, second round | 3.06 | 1.42 | 0.97 | 0.90 |

## With drafts, on a mixture of experts

This target is SmolLM2-135M **widened to 128 equal experts a layer**, with Qwen3-30B-A3B's total and active weights but far less attention. The drafter is the small model, which agrees 0.67 of the time.
The 64 peers had 24 or 32 further cores, and each was held to 60 tokens a second. Speed-ups are the medians of each round's own ratios.

| streams | llama.cpp, ms | no drafts, ms | peers' speed-up | its range | the same at p99 | own drafts' speed-up |
|---|---|---|---|---|---|---|
| 1 | 58 | 51 | 1.03 | 0.85–1.14 | 1.00 | 1.08 |
| 4 | 187 | 150 | 0.99 | 0.90–1.17 | 0.99 | 1.04 |
| 16 | 572 | 323 | 1.65 | 1.27–1.81 | 1.44 | 1.57 |
| 32 | 1,043 | 378 | 1.51 | 1.25–1.63 | 1.33 | 1.47 |
| 64 | 1,836 | 440 | 1.04 | 0.94–1.23 | 1.00 | 1.06 |

With few streams, each draft token brings more experts to be read, and costs nearly what it gains. With many, [arithmetic is the limit](experts.md#why-drafts-gain-little-at-64-streams), though two further runs at 64 gave 1.18 and 1.42.
At 32 streams the first token took 1.4 s with peers, and 0.8 s without. A 0.6B drafter would cost an anchor several times as much as this one did.
