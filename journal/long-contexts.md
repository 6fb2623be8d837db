# Attention over one long text

**The problem.** An attention job takes one run of tokens and one or more KV heads. One stream of Qwen3-30B-A3B has four KV heads, so 28 of a server's 32 threads had nothing to do. At 8,000 tokens of context, 12 of its layers
spent 11 ms on 101 MB of cache, which plain reads fetch in 0.9 ms. No other step of any family was as far from its limit.

| option | why, or why not |
|---|---|
| a job for each query head | Each job would read, widen and verify the same pages again. |
| pieces of the text that each have a softmax, as in Flash-Decoding | The pieces' number would depend on the threads, and so would the last bits. |
| the same, but a piece stores the result of each span of 256 tokens | This was chosen. A span's sums are integers, and depend on no other span. One job adds them up in the text's order, as it did before. |

The pieces are a step of their own, which only reads pages. The usual job then stores the new keys, and computes the last span. A job is cut up only if it has over half of a thread's share of the step, so a busy pass has no pieces.
A cache of 16 bits has a single span, and gains nothing.

These are ms of attention in one run of each version, on 32 virtual CPUs of a Zen 3, with 8,000 tokens of context.

| | one stream, before | after | four streams, before | after | plain reads for four |
|---|---|---|---|---|---|
| 12 layers of Qwen3-30B-A3B | 11 | 3 | 12 | 8 | 3.6 |
| 6 layers of Gemma 4 26B-A4B | 3 | 1 | 4 | 2 | 1.3 |
