# Embeddings

## The problem
Open WebUI and LlamaIndex got 404 from `/v1/embeddings`, so a library could not answer from its own documents. A gateway usually shares its server with an anchor, which by default uses every core.

## Where they are computed
| design | why, or why not |
|---|---|
| On the anchors | It needs new messages, and routing across cells, for work that has no state. Not built |
| Threads in the gateway | The weights would count towards the memory at which it refuses chats, a library's panic would end it, and only the environment limits candle's threads. Not built |
| A child process of the gateway | Chosen. It is the same for a cluster and for cells, and a killed worker is replaced without its client noticing |

candle-transformers has BERT, DistilBERT and RoBERTa. It lacks MPNet, which is built here from candle's layers. `draftmesh-peer` links none of it.

## Agreement with sentence-transformers 6.4.0
Nine texts: empty, padded, in four scripts, with control tokens, and beyond the length limit.
The lowest cosine rounds to 1.000000 for all-MiniLM-L6-v2, e5-small-v2, paraphrase-multilingual-MiniLM-L12-v2 and roberta-base, and is 0.999994 for distilbert-base-uncased.
all-mpnet-base-v2 had 1.000000 for eight, and 0.909 for a text that spelt `<pad>`, which takes no position in the reference. That is fixed, and such a text is in the test.

## Time for one text
Medians of five, on one Zen 5 core, in a release build.

| model | 12 tokens, ms | 142 tokens, ms | its limit, tokens | at its limit, ms | the same with glibc's defaults, ms |
|---|---|---|---|---|---|
| all-MiniLM-L6-v2 | 15 | 80 | 256 | 159 | 269 |
| e5-small-v2 | 29 | 167 | 512 | 840 | 1,347 |
| all-mpnet-base-v2 | 93 | 483 | 384 | 1,383 | 1,405 |

That is 30 to 50 GFLOP/s, far below what the core can do. AVX-512 in candle's matrix products, and batches of short texts, are untried. A request beyond a limit is refused in 2 to 17 ms.

## What a flood costs chats
300 connections asked for embeddings without pause, and rounds of chats alternated with and without them. The gateway, the clients and the anchors shared the same cores.
These are development builds, and the machine's other cores were overloaded, so the errors are large. SmolLM2 is the 360M model, with a thread on every core.

| anchor | cores | worker | texts | worker's cores | median slowdown | mean | its standard error |
|---|---|---|---|---|---|---|---|
| stand-in, which sleeps | 8 | idle priority | short | | 1.5% | 1.6% | 0.8% |
| | | | long | | 1.1% | 0.6% | 0.7% |
| SmolLM2 | 8 | idle priority | short | | 7.3% | 6.8% | 2.9% |
| | | | long | | 2.1% | 6.6% | 2.9% |
| | | | short | 0.63 | 4.1% | 6.9% | 2.0% |
| | | | long | 0.64 | 2.1% | 2.6% | 2.5% |
| | | also rests | short | 0.08 | 4.1% | 4.6% | 4.4% |
| | | | long | 0.13 | 0.3% | 0.8% | 5.1% |
| | | | short | 0.05 | 0.7% | 1.8% | 1.9% |
| | | | long | 0.13 | 4.0% | 5.9% | 2.9% |
| | | | mixed | 0.10 | 3.3% | 6.0% | 2.4% |
| SmolLM2 | 4 | idle priority | short | 0.33 | 7.2% | 9.6% | 2.9% |
| | | | long | 0.37 | 5.1% | 3.9% | 2.7% |
| | | also rests | mixed | 0.13 | 2.2% | 3.7% | 1.2% |

For the mixed rows, the baseline was the same flood with the worker stopped by a signal. In the other rows with rests, the worker's last text ran on into the baseline, which flatters them.

The wrong guess was that `SCHED_IDLE` would keep the worker off a busy anchor's cores. The anchor's threads yield while they wait for each other, and so hand it over half a core.
It now rests after a text in which it had to wait, which leaves it about a tenth of a core. Every median is then under 5%, but two means are not, so the figure needs a quiet machine.
The price is that a saturated server embeds ten times more slowly than an idle one.

## What clients send
- Open WebUI's source sends `{"input": [texts], "model"}`. It was read, and not run.
- The openai SDK, LlamaIndex's `OpenAILikeEmbedding`, and LangChain with `check_embedding_ctx_length=False` were run, and work.
- By default LangChain sends ids of OpenAI's tokenizer, and a client of vLLM would send the model's own. Nothing tells the two apart, and a wrong guess gives a meaningless vector, so ids are refused with the setting to change.
- Long texts are truncated, as in sentence-transformers, and marked. A refusal, as at OpenAI, would fail clients whose passages are sized for OpenAI's 8,192 tokens.
