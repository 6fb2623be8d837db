# Recurrent state, for Qwen 3.5

Three layers in four of Qwen 3.5, 3.6 and 3.8 are Gated DeltaNets. Each head sums up the text in a matrix of 128 by 128 floats, which every token rewrites. The engine assumed that a cache can be
rewound: it does so after a rejected draft, after a cancelled pass, and by one token when a grammar's mask is late. It also shares and mirrors the cache in blocks of 32 tokens.

The sizes below are those of the 35B-A3B. Its state takes 67 MB, and its keys and values take 20 kB a token. What the matrices make of a token for the state, which is called its *row*, takes 1 MB.

## No pass writes a state

| option | memory traffic for a stream in a pass | why not |
|---|---|---|
| a state for each draft token | 67 MB for each token | A tree of ten would write 670 MB. |
| two states, swapped after each pass | two reads and two writes, with the replay of accepted drafts | It doubles the memory, and a late mask needs a third. |
| **keep rows, and replay them on a copy** | one read, and a further read and write in one pass of six | |

A pass stores each token's row under the slot that has its keys and values. It copies a head's state 32 columns at a time, which fit in the L1 cache, replays the rows that the state lacks, and walks the draft tree depth first.
Keeping a draft only renames its row. After a pass, a state that lacks six tokens or more takes in all but the last, which is the only one that can be run again. Six was chosen from the arithmetic, and has not been tuned.

So a cancelled pass and a rejected draft leave only rows that nothing reads. One function applies every token, one at a time, so the bits cannot depend on how the text was cut. The chunked form that GPUs use would make them depend on it.

A prompt of 8,000 tokens would hold 8 GB of rows. A pass is therefore run in rounds of 1,024 tokens, and can be cancelled only during the first.

## The state lives in the block

| option | 133 streams of 1,500 tokens | what the engine must learn |
|---|---|---|
| rows as the cache, with the state derived from them | 200 GB, or 50 GB in 8 bits | nothing |
| a slot for each stream, and separate checkpoints | 22 GB, with one checkpoint each | a second pool with its own eviction and erasure; blocks that are cached but cannot be resumed from; a reservation that the ledger must count apart |
| **longer blocks, each with the state at its end** | 31 GB | nothing |

A block is the shortest power of two whose state is at most eight times its keys and values, up to 512 tokens. A token then takes 152 kB, and one of Llama 8B takes 131 kB. Sharing, admission, eviction, erasure and the copies in
host memory needed no change, and neither did the ledger. The contract of `Model` gained one sentence, on how far `cached` may go back.

**The price is paid by long chats.** A chat of 8,192 tokens takes 1.2 GB, where slots would take 0.3 GB. Dropping the states of a chat's earlier blocks would recover that, but needs the second option's new states.

Two things did have to be added.

- **A block is longer than a link's longest message,** which is 16 MB. It now goes ahead in pieces.
- **A failover would prefill 256 tokens for each stream,** and a chat of under 512 tokens would not be mirrored at all. So the owner also sends the filled part of the last block, called the tail, after every 128 tokens. It sends at most one
  for each link in a pass, and only if that link is idle. The standby keeps the newest.

I first meant to export tails with the full blocks. Those exports are queued behind the running pass, which would have taken the state beyond the tail. So tails are exported between passes.

## Checks

No trained weights could be had. `scripts/small-hybrid` wrote the models below, and the text had 1,500 random tokens, which crosses two blocks. Each figure is the median distance from the logits of `transformers` 5.27, as a share of their length.

| | dense | with experts |
|---|---|---|
| a standard GGUF file in F32 | 0.025 | 0.03 to 0.04 |
| `transformers` itself, with weights and activations rounded as for Q8_0 | 0.025 | not run |
| the conversion | 0.047 | 0.06 to 0.09 |
| llama.cpp b9222 on that standard file, at the last token | 0.000004 | 0.000005 |

The error does not grow along the text or at a block's end, and rounding explains all of the dense model's. The standard file came from a script that follows llama.cpp's converter, and the last row shows that it has llama.cpp's names and order of heads.
A conversion keeps the checkpoint's order, and says so in a key. The keys and the names of tensors were read against public copies of the published settings. The publisher's templates for 3.5, 3.6 and 3.8 each gave reasoning and a typed tool call.
The real vocabulary was not tried.

The stand-in can act as a recurrent model, with long blocks and a panic if it is rewound. The whole simulation runs with that panic, but with short blocks, since its chats are too short for tails.

Two clusters of real processes each lost an anchor to SIGKILL, and every reply equalled that of `draftmesh generate`. The machine's load average was about 85, on 32 cores.

| model | streams | drafts | tokens prefilled after the kill | longest pause of a stream |
|---|---|---|---|---|
| the small one, with experts | 12 | three peers and the anchors' own | 589 | 0.4 to 0.9 s |
| the 0.8B's shape, whose blocks go in pieces | 6 | none | 176 | 2.0 to 3.8 s |

In the second, streams that did not move paused as long as those that did. **The limit of 2 s has not been measured for a model of a true size on an idle machine.**

## Speed

The machine was busy, with a load average of about 100 and too little free memory for the whole model. So these are the 35B-A3B's first 8 layers of 40, with its whole vocabulary, in Q4_0. The experts' weights were zeros, and all others random.
Each figure is the processor time of one thread with AVX-512, as the mean of 12 passes that followed 512 tokens. The roofline is the bytes that a pass must move, at the 19 GB/s with which one core then read memory.

| streams | draft tokens in each, all accepted | pass, ms | roofline, ms |
|---|---|---|---|
| 1 | 0 | 45 | 32 |
| 32 | 0 | 591 | 180 |
| 32 | 3 | 1,402 | 260 |

One core is limited by arithmetic in the larger passes. In an earlier profile of the second, products of matrices took over half of the time, and the states about a quarter. With 133 streams of two blocks each, the process grew by 4.3 GB, of which their blocks account for 4.1 GB.

`draftmesh predict` begins each timed pass at the start of a block. For such a model, it therefore charges accepted drafts for a new state, and leaves out the replay.

**Fetching a state during the arithmetic.** A job used to copy and verify a head's whole page before its first step, and then copy each 32 columns again. It now copies and verifies those columns alone, and prefetches the next ones during their steps.
A sequence's heads are neighbouring jobs, so that this works across them too. In one run of each version, with 128 streams and 4 layers on a Zen 3, the states' steps fell from 38 to 28 ms on 8 threads, and from 17 to 13 on 32. Their bytes need about 10 ms.
