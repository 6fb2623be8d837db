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
- **SmolLM3's and Granite's templates describe their calls in words, and write none,** so their formats could not be learnt, and they got the fallback. The two descriptions are now recognised, and earlier calls are written into the text.
  Granite 3.1 1B does not follow its own prompt: it spells `<tool_call>` where it is told to write the token `<|tool_call|>`, and puts the arguments before the name. So that token reads as `<tool_call>`, and the grammar puts the name first.
- **Ministral's `[THINK]` reads as `<think>`** in the same way. The other option was two more kinds of reasoning in the ledger, the parser and the grammar. Its earlier reasoning is not shown to it again, since its template ignores `reasoning_content`.

The first test of SmolLM3 had five layers of random weights. Its exact weights were within the tolerance (0.036), but rounding them to 8 bits was not (0.113 against 0.09), since random layers magnify noise. It now has four, which is the
fewest that include a layer with no RoPE.

## Trained weights

`scripts/compare-with-transformers` sent six chats through the HTTP API: thinking, prose, several turns, a call, its result, and a call with thinking allowed. The reference was `transformers` 5.27 in 32-bit floats.

| | SmolLM3-3B | Granite 3.1 1B-A400M |
|---|---|---|
| prompts with the same tokens | 6 of 6 | 6 of 6 |
| tokens scored, prompts included | 3,357 | 1,200 |
| mean KL divergence | 0.0024 | 0.070 |
| the same first choice | 99.3% | 92.6% |
| tokens of the greedy replies that `transformers` would also choose | 2,053 of 2,068 | 284 of 298 |

Both called the right function, and used its result. SmolLM3's first reply had 1,758 tokens, so the earlier default limit would have cut it off.

**Granite's divergence is 30 times SmolLM3's.** The model is very sensitive to rounding, above all in its system prompt. These are the divergences from 32-bit floats on one chat of 292 tokens:

| | the first 60 tokens | the rest | all |
|---|---|---|---|
| `transformers` in BF16, as it is published | 0.190 | 0.009 | 0.047 |
| the conversion | 0.161 | 0.022 | 0.051 |
| the conversion, with a KV cache in half precision | 0.098 | 0.012 | 0.030 |

So nearly half of the conversion's error comes from its 8-bit KV cache. Granite's keys have entries of four to five times their root mean square, which the rule for outliers cannot see in a model with no biases or norms of keys.
Half precision would double the cache. One chat of one model was too little to decide that on, so it is left open.

## A failover

Each model served four streams of 120 tokens on three anchors, with two real peers that drafted with its smaller copy. An anchor that owned streams was killed after about 25 tokens. Then every anchor was restarted in a time zone
where it was the next day, and the four requests were repeated with their idempotency keys. Both templates state the date.

| | SmolLM3-3B | Granite 3.1 1B-A400M |
|---|---|---|
| replies that equal those of `draftmesh generate` | 4 of 4 | 4 of 4 |
| repeats on the next day that are unchanged | 4 of 4 | 4 of 4 |
| tokens that peers drafted, of 480 | 52 | 195 |

These runs show no speed. The machine had about three runnable threads for each core, so the anchors were charged a second a pass, and the peers were put back to normal priority. In an earlier run of Granite with neither change,
the replies were also right, but the peers were too slow for their probes, and drafted nothing.

## Ministral 3

No trained weights or published `config.json` could be had. A tiny `Mistral3ForConditionalGeneration` that `transformers` had saved was served with the chat template of Ministral-3-14B-Reasoning, from llama.cpp's copy. Three prompts, one of them
with two calls and their results, had the same tokens as in `transformers`, and a reply's reasoning and call were read. Its real vocabulary has not been tried, and neither has a published GGUF file of any of these three families.
Their keys were checked against llama.cpp's logits on random weights.
