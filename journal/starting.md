# An anchor's start

**The problem.** With SmolLM2-1.7B converted and in the page cache, `up --anchors 1` took 11 s to its first token, and llama.cpp 2 s. Every restart and change of model pays that.

The guess was that loading the weights took most of it. The log showed under 1 s for that, and 10 s for passes that the anchor runs before it serves. The table splits those by counting the passes, at 23 ms each and 2.5 ms for a further token.

| work | before, s | change | after, s |
|---|---|---|---|
| the model's id: four replies, with 112 tokens | 3.3 | The replies share their passes, and their prompt is prefilled once. | 1.0 |
| the fingerprint: three replies of six tokens | 0.7 | The same. | 0.3 |
| the logits of the text on which peers are probed | 2.7 | The text is one chain of draft tokens, in one pass. | 0.5 |
| timing passes of 1 to 256 tokens, twice each | 2.8 | Once twice the tokens take 1.8 times as long, the larger sizes are extrapolated. | 0.5 or more |

Logits are the same in any batch, so no id or fingerprint changed. Each thread now also reads its own strips of a file, and four threads hash it. So no whole tensor is held in a buffer, which for a large mixture is hundreds of MB.

## Measured
These are seconds from launch to the first token on 8 virtual CPUs of an AMD EPYC with AVX2, in three alternated runs of 50d339c2 and 3abce5d9. The changes were not timed apart.

| | before | after |
|---|---|---|
| loading | 0.9, 0.9, 0.9 | 1.6, 1.3, 1.2 |
| the passes | 10.1, 10.5, 9.7 | 3.5, 3.6, 3.1 |
| in all | 11.3, 11.8, 10.8 | 5.5, 5.3, 4.7 |

**The aim of 2 s is missed.** Loading became slower, and not quicker. The likely cause is that the threads which hash now preempt those which pack, and every step waits for its slowest thread. That was not profiled.

## Not built
- **Remembering the id, the probe's logits and the timings** in a file, under the fingerprint. It would leave a restart about 0.3 s of passes. But timings from a busy moment would then last, and a first start would gain nothing.
- **Mapping the weights from disk.** It could save at most the second that loading takes, and the kernels' layout differs from the file's.
