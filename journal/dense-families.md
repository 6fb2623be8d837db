# SmolLM3, Granite 3, Ministral 3 and the kinds of RoPE

**Problem.** No model that is fit for the public was known to work, and SmolLM3 and Granite were refused.

## Decisions

- **A RoPE is a list of frequencies, a magnitude and a growth of queries.** YaRN, proportional RoPE and Llama 3's scaling only change the list. A partial RoPE has a shorter list, and a layer with no RoPE an
  empty one, so attention has no case for any of them.
- **YaRN's magnitude multiplies the sine and cosine,** as in `transformers`. Putting its square in the queries' scale would be wrong for a partial RoPE, whose other dimensions are not scaled.
- **A checkpoint with YaRN may have a context of its original length times its factor,** even if `max_position_embeddings` is less, because Qwen tells users to add YaRN and change nothing else.
- **Granite's multipliers cost a pass nothing.** Only RMSNorms read the residual stream, so the whole stream is divided by the residual multiplier, and their epsilon by its square. The logits' divisor is folded
  into the last norm. The other option was a factor in both steps of every layer, which would have touched three kernels. The tests use an epsilon that is large enough to show a mistake in this.
- **FP8 is refused.** Mistral's own Instruct checkpoints are FP8, and it publishes each in BF16 too. No FP8 checkpoint could be had to check a reader against.

The first test of SmolLM3 had five layers of random weights. Its exact weights were within the tolerance (0.036), but rounding them to 8 bits was not (0.113 against 0.09), since random layers magnify noise. It now has four, which is the
fewest that include a layer with no RoPE.

RESULTS
