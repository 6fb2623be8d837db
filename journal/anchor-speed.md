# An anchor's speed, through the API

**The problem.** The backend's changes for 0.4 had been timed as single passes, on several builds. A library needs the speed of whole anchors, and a fair comparison needs both servers under the same clients. [The manual](../docs/anchor-speed.md) has the method and the results.

All runs used the release build of 36e4d366, on two VMs with 32 virtual CPUs of a Zen 3. Nothing was tuned.

| VM | plain reads on 32 CPUs, GB/s | on 8 | T multiply-adds a second on 32 | on 8 |
|---|---|---|---|---|
| A, at first | 93 | 63 | 3.40 | 1.27 |
| A, ten minutes later | 108 | 87 | 3.45 | 1.33 |
| B, twice | 114, 117 | 97, 96 | 3.75, 3.74 | 1.31, 1.29 |

During A's trials of the 1.7B and its launches, its CPUs waited 140 s in all for the host's. In no other set of trials did they wait more than 15 s. That is the manual's crowded host.

## The aims

| aim | measured | where the time goes, and what was tried |
|---|---|---|
| one stream, 1.3 times llama.cpp | **Missed, narrowly.** The medians give 1.25, and the rounds 1.25, 1.34 and 1.33. | [Both files are equally large](four-bit-weights.md#whole-passes), so only bandwidth differs. We read 62 GB/s. |
| the same with drafts, 2 times | **Missed,** at 1.5. | [With 4 bits, arithmetic is the limit from four tokens on](four-bit-weights.md#whole-passes). The anchor accepted only 0.16 to 0.30 draft tokens a pass, against 0.47 to 0.75 with 8 bits. |
| 8 and 32 streams, 2 times the better rival | Met with AVX2, at 2.8 or more in every round. AVX-512 was not timed. | |
| a pass of 133 streams in 180 ms | **Missed,** at 241 on the crowded host. | [The products alone take 155 ms](whole-server.md). |
| the first token 2 s after launch | **Missed,** at 4.5. | [Most of it is the passes that an anchor runs before it serves](starting.md). |
| the 30B mixture within 1.25 of its limit | **Missed,** at 1.3 for 16 streams and 1.9 for 128. | [The experts wait for memory and the rest for arithmetic](experts-steps.md#the-finished-steps), and [the two cannot overlap](further-tokens.md#what-stands-in-the-way). |
| that mixture, 2 times llama.cpp | **Missed,** at 1.7 for 8 streams, in one trial each on different VMs. Higher loads were not compared. | With few streams both servers mostly wait for the same experts' bytes. That is an inference, and was not profiled. |
| SmolLM3-3B, 1.4 times with a SmolLM2's drafts | **Not shown.** The idle VMs could not download the 3B. | See the last section. |

Of the families, Qwen 3.5 at 128 streams is furthest from its limit, at 2.1 times. [Its recurrent layers take about 170 ms](whole-server.md#each-familys-true-shape). We saw no simple cure, and changed nothing.
Ministral took 112 ms for one stream, where a forward pass had taken 75 on another VM. The cause was not found.

## Every trial of `bench-real`

The rounds had seeds 1, 2 and 3, and the second ran the sides in reverse. All others had seed 1. No request was refused, and no stream broke. One reply was compared with `generate`, and was equal. With so few replies, p99 is the slowest one.
OpenVINO's third trial at 32 streams was cut off for lack of time. At 32 streams on 8 cores, the median TPOT of every side is up to a quarter below its mean gap, since the first replies to end had met few new prompts.

| side | cores | streams | replies | TPOT at p50 and p99, ms | TTFT at p50 and p99, ms | output, tokens a second | prefill, tokens a second | GiB |
|---|---|---|---|---|---|---|---|---|
| 8 bits | 8 | 1 | 2 | 23.9, 24.0 | 189, 2017 | 29.9 | 464 | 2.1 |
| 8 bits | 8 | 1 | 2 | 30.2, 30.6 | 174, 1984 | 25.5 | 379 | 2.1 |
| 8 bits | 8 | 1 | 2 | 22.2, 22.3 | 179, 1790 | 32.7 | 471 | 2.1 |
| 4 bits | 8 | 1 | 2 | 15.8, 16.2 | 174, 2084 | 39.6 | 457 | 1.4 |
| 4 bits | 8 | 1 | 2 | 17.3, 17.8 | 166, 2178 | 36.3 | 378 | 1.4 |
| 4 bits | 8 | 1 | 2 | 14.9, 15.3 | 183, 1838 | 42.4 | 459 | 1.4 |
| 8 bits, own drafts | 8 | 1 | 2 | 17.3, 20.1 | 180, 1834 | 34.2 | 479 | 2.3 |
| 8 bits, own drafts | 8 | 1 | 2 | 17.7, 18.7 | 146, 1785 | 35.3 | 463 | 2.3 |
| 8 bits, own drafts | 8 | 1 | 2 | 16.7, 18.6 | 149, 1750 | 38.5 | 464 | 2.3 |
| 4 bits, own drafts | 8 | 1 | 2 | 13.3, 14.3 | 178, 1895 | 42.3 | 448 | 1.6 |
| 4 bits, own drafts | 8 | 1 | 2 | 13.3, 16.9 | 167, 2015 | 41.6 | 451 | 1.6 |
| 4 bits, own drafts | 8 | 1 | 2 | 13.5, 14.8 | 174, 1813 | 43.4 | 450 | 1.6 |
| llama.cpp | 8 | 1 | 2 | 19.7, 20.9 | 276, 6931 | 19.6 | 153 | 2.2 |
| llama.cpp | 8 | 1 | 2 | 23.2, 24.5 | 290, 7224 | 17.8 | 125 | 2.2 |
| llama.cpp | 8 | 1 | 2 | 19.8, 20.9 | 272, 6258 | 20.7 | 153 | 2.2 |
| llama.cpp, 2 draft tokens | 8 | 1 | 2 | 31.9, 33.5 | 325, 7481 | 14.8 | 125 | 2.5 |
| OpenVINO, int4 | 8 | 1 | 2 | 36.6, 38.3 | 347, 5605 | 15.6 | 152 | 2.6 |
| OpenVINO, int4 | 8 | 1 | 2 | 34.8, 46.2 | 356, 7212 | 14.1 | 148 | 2.6 |
| OpenVINO, int4 | 8 | 1 | 2 | 38.0, 39.5 | 388, 5912 | 15.2 | 148 | 2.6 |
| 8 bits | 8 | 8 | 1 | 35.8, 35.8 | 532, 532 | 221.8 | 456 | 2.6 |
| 8 bits | 8 | 8 | 2 | 34.4, 36.7 | 537, 537 | 216.5 | 478 | 2.6 |
| 8 bits | 8 | 8 | 2 | 38.0, 40.0 | 507, 507 | 202.3 | 476 | 2.6 |
| 4 bits | 8 | 8 | 2 | 36.9, 37.2 | 565, 565 | 219.8 | 443 | 1.9 |
| 4 bits | 8 | 8 | 2 | 38.2, 40.0 | 673, 673 | 199.6 | 341 | 1.8 |
| 4 bits | 8 | 8 | 2 | 32.3, 33.3 | 505, 505 | 242.7 | 464 | 1.9 |
| llama.cpp | 8 | 8 | 2 | 133.3, 145.8 | 1305, 1402 | 49.6 | 156 | 4.9 |
| llama.cpp | 8 | 8 | 2 | 132.4, 138.8 | 1073, 1296 | 52.7 | 131 | 4.9 |
| llama.cpp | 8 | 8 | 2 | 122.0, 132.1 | 1262, 1284 | 55.1 | 151 | 4.9 |
| OpenVINO, int8 | 8 | 8 | 2 | 117.2, 123.0 | 1195, 1386 | 60.0 | 112 | 4.2 |
| OpenVINO, int8 | 8 | 8 | 2 | 163.8, 178.0 | 1885, 1945 | 41.3 | 99 | 4.2 |
| OpenVINO, int8 | 8 | 8 | 2 | 107.2, 116.5 | 1142, 1175 | 62.6 | 147 | 4.2 |
| 8 bits | 8 | 32 | 4 | 118.5, 143.9 | 801, 2837 | 224.4 | 475 | 4.1 |
| 8 bits | 8 | 32 | 3 | 114.7, 136.0 | 694, 2370 | 234.1 | 492 | 4.0 |
| 8 bits | 8 | 32 | 3 | 108.6, 132.1 | 713, 2429 | 235.8 | 487 | 3.9 |
| 4 bits | 8 | 32 | 4 | 116.7, 138.8 | 653, 2536 | 237.3 | 461 | 3.4 |
| 4 bits | 8 | 32 | 4 | 114.2, 136.7 | 680, 2463 | 233.8 | 441 | 3.3 |
| 4 bits | 8 | 32 | 4 | 110.7, 135.2 | 697, 2510 | 237.3 | 460 | 3.2 |
| llama.cpp | 8 | 32 | 4 | 484.4, 562.0 | 1280, 6539 | 53.6 | 144 | 13.9 |
| llama.cpp | 8 | 32 | 4 | 470.5, 549.3 | 1596, 6280 | 53.8 | 149 | 13.9 |
| llama.cpp | 8 | 32 | 4 | 501.3, 584.3 | 1430, 7206 | 51.0 | 153 | 13.9 |
| OpenVINO, int8 | 8 | 32 | 4 | 396.7, 489.3 | 1500, 8159 | 60.9 | 147 | 5.2 |
| OpenVINO, int8 | 8 | 32 | 3 | 355.6, 424.6 | 1653, 6210 | 68.3 | 140 | 5.2 |
| the 1.7B, on A | 32 | 32 | 21 | 106.6, 145.1 | 436, 1816 | 231.4 | 908 | 5.9 |
| the 1.7B, on A | 32 | 48 | 32 | 124.0, 146.3 | 455, 2129 | 294.6 | 846 | 7.5 |
| the 1.7B, on A | 32 | 64 | 35 | 150.9, 158.5 | 509, 1795 | 425.7 | 458 | 9.1 |
| the 1.7B, on A | 32 | 133 | 60 | 232.4, 237.4 | 527, 2360 | 546.0 | 917 | 15.0 |
| the 1.7B | 32 | 32 | 16 | 63.5, 65.4 | 289, 939 | 496.1 | 1132 | 5.4 |
| Granite, on A | 32 | 64 | 34 | 57.0, 59.2 | 185, 553 | 1054.6 | 2608 | 3.7 |
| Granite, on A | 32 | 133 | 91 | 96.8, 99.5 | 208, 593 | 1332.0 | 2254 | 6.7 |
| the 3B's shape | 32 | 16 | 6 | 57.8, 60.3 | 389, 1536 | 265.8 | 637 | 3.7 |
| the 3B's shape | 32 | 32 | 12 | 86.3, 89.3 | 404, 1675 | 360.0 | 671 | 4.2 |
| the 30B's shape, on A | 32 | 4 | 2 | 69.0, 72.7 | 577, 596 | 52.7 | 396 | 16.0 |
| the 30B's shape, on A | 32 | 8 | 3 | 109.2, 109.3 | 688, 2065 | 67.3 | 395 | 16.2 |
| the 30B's shape, on A | 32 | 16 | 4 | 148.0, 157.0 | 721, 2325 | 98.3 | 398 | 16.4 |
| the 30B's shape in llama.cpp | 32 | 8 | 1 | 176.9, 176.9 | 1674, 1674 | 39.8 | 123 | 33.2 |

Rows that do not name A ran on B. On 32 cores, `--tokens` was 120 to 200, and 60 for llama.cpp. It cannot read our 4 bits, so it had a file of its own, with the same sizes and spreads of weights and every matrix but the routers in Q4_0.
That is smaller than ours outside the experts, where we keep 8 bits. Only one of its settings was tried on the mixture.

## The families

A small client, which was not kept, opened the streams and waited until each had two tokens. It then timed at least 12 passes and 1.5 s. Qwen 3.5 ran on B, and the others on A.
The limits use 108 GB/s and 3.45 T for A, and 115 and 3.75 for B. They count each stream's KV cache and one read of its recurrent state, and attention's arithmetic at half the rate.

**Qwen 3.5's first run, on A, failed.** It took 39 and 135 ms for 1 and 16 streams. Only 82 of 128 streams had begun after 50 s, at 662 ms a token, and requests were refused 2,637 times in all. The client kept 32 requests waiting, and this family
shares no prompt shorter than a block, so we take the cause to be the queue of prompts. The second run kept four waiting, with shorter prompts, and none was refused.

At 8,000 tokens that first run got the error that the logits were not finite. The fault was in `draftmesh-synthetic random`, which drew the logarithm of each recurrent state's decay around zero, so that half of the states grew without bound.
A trained model's is always negative, and now a random one's is too. Earlier timings did not look at the logits.

## SmolLM3-3B with its own drafts

The trained model could run only on a Zen 4 that had three times as many busy threads as cores. It had four threads, and SmolLM2-135M-Instruct as its drafter. **These times say nothing about an idle server.**

| round | no drafts, ms | own drafts, ms | tokens in a pass |
|---|---|---|---|
| 1 | 115 | 151 | 1.34 |
| 2 | 96 | 152 | 1.35 |
| 3 | 152 | 132 | 1.88 |

Drafts lost in two of the three rounds, and two of the counts would fall short of 1.4 times even if drafting were free. [A stand-in](translated-drafters.md#speed) gained 1.5 times on an idle machine.
