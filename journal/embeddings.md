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
It now rests after a text in which it had to wait, which leaves it about a tenth of a core. Every median was then under 5%, but two means were not.
The price is that a saturated server embeds ten times more slowly than an idle one.

### Measured again, on reserved cores
A release build served SmolLM2-360M and all-MiniLM-L6-v2 on Zen 5 cores that nothing else used, with a model thread on each. Builds on the other cores still shared the memory's bandwidth.
Each pair is a round of chats with the flood and one without, in alternating order. The flood came from a process of its own.

| cores | streams | words in a text | connections | pairs | worker's cores | median slowdown | mean | its standard error |
|---|---|---|---|---|---|---|---|---|
| 8 | 1 | 10 | 3 | 40 | 0.13 | 0.9% | 2.4% | 1.9% |
| 8 | 1 | 10 | 16 | 50 | 0.12 | 1.0% | 1.4% | 1.9% |
| 8 | 8 | 10 | 3 | 40 | 0.17 | 3.4% | 3.5% | 2.5% |
| 8 | 8 | 10 | 16 | 50 | 0.14 | -2.0% | -3.1% | 1.9% |
| 8 | 8 | 10 | 300 | 8 | 0.17 | -6.6% | -4.6% | 3.8% |
| 8 | 8 | 250 | 3 | 32 | 0.17 | 1.1% | 2.9% | 1.8% |
| 4 | 4 | 40 | 8 | 40 | 0.09 | 1.3% | 1.7% | 1.9% |

Over all 260 pairs the mean is 1.1%, with a standard error of 0.8%, so nothing was changed.

Eight earlier runs had means of 4 to 12%. In those, the flood's threads shared a Python process, on overloaded cores, with the threads that timed the chats. They also timed the first chats after a pause, and in six only the
flooded rounds had that pause. Both things were changed at once, so the first moments of a chat on an idle server may still lose more than 5%.

A plain busy loop at idle priority took 0.7 of a core and cost 7 to 8%. When a timer made it yield every 100 µs, it took 0.4 to 0.5 and cost 2.5 to 5.7%. The cost follows the share of a core, which the rests already bound, so that timer was not built.

## Vectors that cannot be compared
Each gateway downloads its own model. If two had different models with vectors of one length, an application would store both kinds, and its searches would be wrong with no error.

| rule | why, or why not |
|---|---|
| The ledger records the model | It has no gaps, but needs a command, a way to change it, and copying to every cell. [Built later](bugs/bug-654-embedding-files-in-turn.md) |
| The model's name contains a digest of its files | It has no gaps and no messages, but the hub's name, which users expect to work, would get 404. Not built |
| A request names its model, and gateways compare digests of their files | Chosen. The digest goes in the reports that gateways already exchange, and `default` is refused |

A gateway embeds nothing until it has published its digest and read the others'. Two gateways that never run within a minute of each other are not compared. An independent check showed that two with one host name and port were not either, so anchors now keep both of their reports.
Even then, only different files under one name go unnoticed, and `init` makes those unlikely by recording the hub's commit.

A gateway used to exit if it could not fetch the model, so an outage of the hub could stop chats. It now loads the model in the background. `init` and `up` still try it first, since someone is there to correct a name.

## What clients send
- Open WebUI 0.12.4 and LlamaIndex find the right document for a question, in `scripts/check-clients`.
- The openai SDK, LlamaIndex's `OpenAILikeEmbedding`, and LangChain with `check_embedding_ctx_length=False` were run, and work.
- By default LangChain sends ids of OpenAI's tokenizer, and a client of vLLM would send the model's own. Nothing tells the two apart, and a wrong guess gives a meaningless vector, so ids are refused with the setting to change.
- Long texts are truncated, as in sentence-transformers, and marked. A refusal, as at OpenAI, would fail clients whose passages are sized for OpenAI's 8,192 tokens.
