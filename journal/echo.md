# Echoing a prompt

## The problem
lm-evaluation-harness scores a multiple-choice answer by the log probabilities of a prompt, which it asks for with `echo`. That got 400. A pass computed logits only after a prompt's last token,
and a cached prefix has no logits at all. The numbers also had to survive a failover and a resume, like any reply's.

## Where the numbers are kept
| design | why, or why not |
|---|---|
| A list of their own in the stream's record | It needs its own appends, checksums, sealing, deliveries and resumes. Not built |
| A prompt of one token, with the rest forced as the reply | Admission would see a short prompt, peers would draft for known text, and no delivery would have the first token. Not built |
| The reply begins with the prompt's tokens | Chosen. The ledger only allows a longer reply, and subtracts the prompt in its totals. A new owner goes on from the last committed token |

A request's `origins` was one byte, and `echo` takes a second bit of it, so no stored request changes. It is refused until version 2 of prompts is in force, which needs ledger version 22 and no gateway of 0.3.

## How they are computed
The scheduler sees ordinary prefill. The model is given each chunk as a chain of draft tokens that are all kept, since it already computes logits after every draft token, bit for bit as it would for text. No backend changed.
The KV cache is told only the part of the prompt that has been scored, so it cannot skip the rest. The ledger likewise expects no cached prefix for such a prompt. A pass scores at most 128 tokens, which bounds its logits at 128 MiB for the largest vocabulary.

## What it costs others
These are development builds on an overloaded machine, so they use the anchor's processor time, with one model thread.

| model | prompt, tokens | without `echo`, s | with it, s | ratio |
|---|---|---|---|---|
| SmolLM2-135M | 500 | 0.51 | 1.31 | 2.6 |
| SmolLM2-1.7B | 250 | 2.84 | 3.57 | 1.3 |

The wrong guess was that the cost model would learn this by itself. While one key sent prompts without pause, another key's reply took 41 ms a token if they were plain, and 119 ms if they were echoed. Those are medians of six by the clock, with four threads.
Each scored token now counts as three of prefill, in its account's share and in a pass's chunk, and the time of the softmax is kept from the cost model. A large model's echo therefore gets less than its full share.
After that change, by the processor's time:

| the other key's prompts | ms a token in five rounds | median |
|---|---|---|
| none | 17, 19, 18, 15, 17 | 17 |
| plain | 119, 25, 30, 20, 31 | 30 |
| echoed | 50, 17, 43, 27, 32 | 32 |

The two measurements used different clocks and threads, so they do not give the change's gain exactly.

## Agreement
With SmolLM2-135M, and with a small recurrent model, seven prompts were echoed at once on three anchors, and one anchor was killed in mid-prompt. Every log probability equalled that of a resume, of a second request and of `draftmesh generate`.

lm-evaluation-harness 0.4.13 ran 25 model-written questions with four answers each, on SmolLM2-135M-Instruct. The reference is its `hf` backend in 32-bit floats.

| backend | examples in the prompt | right, of 25 | the reference's | same answer chosen | mean difference in log likelihood | largest |
|---|---|---|---|---|---|---|
| draftmesh | 0 | 22 | 22 | 24 | 0.24 | 1.41 |
| draftmesh | 10 | 22 | 22 | 25 | 0.14 | 0.73 |
| `hf` in bfloat16 | 0 | 22 | 22 | 24 | 0.10 | 0.73 |

The harness sends one prompt in a request unless its batch size is raised, so batches are still refused.

The comparison found an older fault. `top_logprobs` printed each number as a double and `token_logprobs` as a float, so the two differed in their digits. The harness compares them to tell whether an answer is the greedy one, and was wrong for 18 of 200 answers. It is now right for all.

## What is not covered
The simulation's clients send only chats, so it has no `echo`. A property test of the engine covers handovers, cache hits and recurrent state instead.
