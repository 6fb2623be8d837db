# What each input could cost at 5c974819

[Metering](metering.md) rests on one list: everything that a caller, a peer, an operator or a model file controls, and what bounds the time and the memory that it can make a node spend.
This is the whole list as it stood at 5c974819, with the sizes of the inner queues. It was part of [SECURITY.md](../SECURITY.md#bounds), where it had grown too long to read. That page now gives
the limits that a user can meet, and is the one that is kept up to date.

## Bounds

| what | bound |
|---|---|
| a gateway's connections | 8,192 (`--max-connections`), of which an eighth are kept free of running requests, so that new clients can always connect. The gateway's [memory](../SECURITY.md#from-a-caller) has room for about 5,400 requests at once, however high that limit is |
| one key, on each gateway | its `--at-once` (1,024) and `--per-minute` (12,000). Whatever those are, a key may hold at most eight times as many requests as there is still room for, counting those of the next two rows. A request whose client has hung up counts until the ledger has answered it |
| that key's resumes, and its requests to read, cancel or erase a stream | a separate allowance: twice its `--at-once` (at least 16) at once, and its `--per-minute` (at least 600) a minute. None of these can start a stream |
| that key's repeats of a request from the start, and its new `Idempotency-Key`s while it is over its quota | a second allowance of the same size. These can find an existing stream, but not start one |
| one key, in the whole cluster | `--at-once` running streams, counting those in the background or waiting to be resumed |
| patrons at one address, on each gateway | 128 at once and 1,200 a minute, with separate allowances for resumes and repeats, as for a key. With `--behind-proxy` the gateway cannot tell addresses apart, so all patrons are one account, and one of them can use up its share. The proxy must limit them |
| patrons at one address, in the whole cluster | 128 running streams, and [a share](../docs/placement.md#who-is-admitted) of the KV cache and of prefill time. For this the ledger keeps a digest of the address with each stream until that is erased; there are few enough addresses that the address can be guessed from its digest |
| one key's or address's prompts that wait for an anchor's tokenizer | no more than the number of places that are still free in the queue, which has 2,048 places, or 1,024 for prompts that are slow to render, or 128 for the first tries of prompts over 32 KiB, of which it may take 32, or 64 for those that are slow or over 128 KiB. Keys and addresses take turns |
| unfinished handshakes from nodes, at an anchor | 512, for 1 s each |
| a metrics port | 64 connections, for 10 s each |

Connections that have shown no credential cannot lock others out by taking every place. When there is no room, a new
connection replaces the one that has waited longest from the address that has the most. There is no cap on one address's
connections, since a whole library may share an address.

## What each input can cost

These tables list what a caller, a peer or a model file controls, and what bounds the time and the memory that it can
make a node spend. Work whose cost cannot be known beforehand runs in the *sandbox* (`crates/sandbox`): a child process
that exits when a call passes its limit on CPU time, heap or allocations, without harming the node.

### From a caller

An *account* is one API key, or the patrons at one address. The table refers to these budgets. In each of the first three, all
patrons together have the share of one key, since anyone can use many addresses.

- **The ledger's storage** is `--storage-mib` (256) on each anchor. An account may hold twice as much as is still free,
  so one account alone can fill two thirds. Beyond that, its new streams replace its own oldest finished ones, or
  get 429. No other key's streams are dropped to make room. The patrons at one address may hold half of what all patrons may.
- **The gateway's memory** is 768 MiB for all requests in progress. An account may hold four times as much as is still
  free, so one account alone can fill four fifths. The gateway also measures what it really holds, 50 times a second. What
  counts as free is never more than is left of 1,280 MiB, and above 640 MiB it keeps only 512 connections that have no request in
  progress. Gateways and anchors return freed memory to the system.
- **An account's traffic** is 16 MiB a second on each gateway. It counts bodies and messages to anchors of over 32 KiB, and what one
  request reads back from the ledger or the tokenizer beyond 32 KiB. A token or a log probability that is read again counts as 48 bytes.
- **The gateway's threads.** An account's connections take turns on half of the threads that serve clients, and so do the connections
  of one address that have no request in progress. The links to the anchors have threads of their own.

| input | what bounds its time | what bounds its memory |
|---|---|---|
| a request's headers | 30 s to send them | 32 KiB. Each request is charged 144 KiB of the gateway's memory for its connection's buffers |
| its body | 30 s to send it; the account's traffic | 512 KiB, and 32,768 arrays and objects. Each piece is charged to the gateway's memory as it arrives, for what it will take once parsed |
| requests that no quota covers: pages, `/health`, unknown paths, and those refused for their key or quota | each address gets 500 answers a second, and further ones are delayed. A connection's first is never delayed, and it gets at least ten a second | an error quotes at most 2 KiB of what was sent |
| a response that is not read | a client that takes no byte for 60 s is disconnected | it stays charged to the gateway's memory until all but its last 64 KiB have been sent |
| requests that need finished streams dropped | one round of admission drops about 2,048 of an account's, and its further requests get 429 | |
| messages, prompts and token lists | accounts take turns at the tokenizer, where none may use more than half of the threads. A prompt of up to 128 KiB whose rendering needs over 20 ms of CPU, 2 MiB, or 128 KiB of text starts again in another queue, where an account gets one thread. Accounts whose last first try took over 0.2 s by the clock share one thread for short prompts. A quick prompt ends that once, and after another slow one only a minute without any does. Accounts also share prefill time | the model's context. An anchor queues 2,048 requests of up to 32 KiB, 1,024 more that are slow, 128 of up to 128 KiB, and 64 that are larger or both long and slow, by their whole size |
| text that is stored and never tokenized: `reasoning.summary`, `metadata`, call ids, tools | the account's traffic | the body's size, and the ledger's storage |
| `previous_response_id` and item references | 256 responses, read 8 at a time; the account's traffic | 1 MiB for the whole conversation. Each response that is read is charged to the gateway's memory |
| `max_tokens`, `top_logprobs` and `n` | the model's context; 20 alternatives; 16 choices, each counted as a stream. Each key can be opening at most 16 second or later choices at a time | the longest possible reply is charged beforehand to the KV cache, the ledger's storage and the gateway's memory |
| tokens that are made faster than a gateway takes them in | an anchor sends ahead only about 50 ms of that gateway's work, and then five messages a second at most. Accounts get equal shares of each message | the rest stay in the ledger |
| a stream that the anchor drafts for | its text is read once by the draft model, at most a pass's worth at a time. [The scheduler's two hard limits](../docs/scheduler.md#two-hard-limits) cover the drafting | the draft model's cache has room for as many tokens as the target's, and a stream that does not fit gets no such drafts |
| `stop`, `logit_bias` | 16 strings of 256 bytes; 1,024 tokens | the same, and the ledger's storage |
| `temperature`, `top_p`, `top_k`, `min_p` and penalties | every setting takes time that is linear in the vocabulary. With 152,000 tokens, the costliest `top_k` and `top_p` found take 4 ms a token, and log probabilities 3 ms more, where the defaults take under 1 ms. Each stream's sampling is timed, and costly streams [share a quarter of each pass](../docs/scheduler.md), fairly between accounts | a few copies of one token's logits |
| streams that repeat a cached prompt, and so take no room in the KV cache | the rate of requests | the cache and host memory each remember 4,096 finished streams at most, and two million of their blocks |
| `cache_salt`, `Idempotency-Key`, a patron's secret | hashed once | only digests are stored |
| reading a stream again, and reading slowly | the rate of resumes; the account's traffic, which also counts the tokens before the point of the resume; 16 stored responses, or answers of the tokenizer, are fetched at a time for each key; a client that takes no byte for 60 s is disconnected | charged to the gateway's memory like the first reading. An anchor keeps only each gateway's position |
| `background` streams, and hanging up | `max_tokens`; `--grace` | they count against the key's `--at-once`, KV cache and storage until they end |
| keys that a gateway has never heard of | all requests that arrive together share one question to the ledger, and a gateway asks at most 50 a second for them. Nothing is logged | they wait as connections that have shown no credential |
| the ledger's records of refusals | the rate of requests | a quarter of `--storage-mib`. Past that, the account that has most loses its oldest |
| its tombstones, which record that a stream is gone | the rate of requests | 15/16 of `--storage-mib`, and at least 240 MiB. None is dropped early: an account that has [its share](../docs/placement.md#who-is-admitted) gets 429 for new streams, and 503 for erasing unknown ones. A patron's holds eight bits of the digest of the address |
| its records of private chats | the rate of requests | a quarter of `--storage-mib`. None is dropped early: an account that has [its share](../docs/placement.md#who-is-admitted) gets 429 for new private chats. A patron's record holds eight bits of the digest of the address, which one in 256 of all addresses share |
| all that is written to the replicated log | the account's traffic. A refusal is not logged, and a repeat is logged without its text | the log is compacted whenever it has grown by 128 MiB |
| tokens that are made during an outage | | an anchor stops generating when 1 MiB of them await their commit, and an entry of the log holds 2 MiB at most |
| a request that crashes the anchor that tokenizes it | it is sent to one anchor at a time, and gets 503 if two anchors have crashed under it | |
| a stream that crashes the anchor that runs it | it is [ended](../docs/placement.md#a-stream-that-crashes-its-owners) after six crashes with no token between them | |
| the messages and tools that a chat template renders | 0.5 s of CPU in the sandbox for each rendering. A chat is rendered up to three times if the template refuses it, and never again once it has been stopped at these limits | 32 MiB in the sandbox, and 4 MiB of prompt |
| a new schema, or a request's tools | a trial of 0.6 s of CPU time in the sandbox. An account may have two trials at once, and an anchor 384. Four of those keep their priority. The others run only on idle processors after their first 40 ms, and are abandoned after 2 s. A request that has no verdict after 1.75 s by the clock gets 429 | 64 KiB of text in all, and 16 MiB in each trial |
| a grammar, while its reply runs or is replayed after a move | in a process of its own, 1.2 s to compile, and then 1.4 ms for each token or mask, in bursts of 0.11 s at most. A process that exceeds this is replaced by a fresh one, which has 1.2 s, and 1.4 ms for each token, to replay the reply and give the next mask. If that is too short, the next gets four times as long, and so on. The reply ends if two such processes exceed their memory, or a count of allocations that takes a few seconds to reach. Replies that need fresh ones share two of their account's four calls, of which each grammar in each cache scope gets one while others want them, and from their third such process on have the lowest priority. Those that have needed more time share a fifth call, at that priority. A process that is silent for 10 s is replaced. No pass waits for a grammar | 16 MiB for one reply |
| many grammars at once | accounts share no process, thread or queue, and each makes at most four calls at once, and one that has needed more time. Every grammar runs at a lower priority than the anchor, and lower still once it has taken 40 ms to compile or 0.14 ms for each token or mask | 740 MiB for all replies and trials, stacks included. When that is full, the account that holds the most (beyond 0.7 MiB for each process) loses its largest process. That reply is compiled again as soon as its account is within a fair share |

The figures for grammars are for the stand-in's vocabulary, and grow with a larger one
(`crates/model/src/grammar/limits.rs`). With 150,000 tokens, all grammars together may take 1.5 GiB. The most that
[an attack](metering.md#a-fifth-independent-attack) reached with the stand-in was 1,346 MiB. That is the grammars' 740 MiB and the anchor's own, which is held to 1 GiB. A full ledger now passes both figures, which is [bug 436](bugs/bug-436-full-ledger-passes-the-memory-limit.md). The processes share
most of their pages, so measure them by proportional set size (PSS) or by control group, and not by adding up their RSS. A peer follows a
grammar under the same limits, and drafts without it if it exceeds them.

### From a peer

| input | what bounds its time | what bounds its memory |
|---|---|---|
| new connections | 2,000 are accepted a second. All handshakes share one task, so they take one core at most and cannot queue ahead of the ledger's heartbeats | 1,024 waiting to be accepted, and 2,048 unfinished handshakes, of which the oldest from the busiest address makes way |
| a handshake: TLS, the HTTP upgrade and `Hello` | 3 s | 40 KiB may be read. The name is cut to 64 characters |
| connections that stay open | one that answers no ping for 3 s is closed | `--max-peers` that have joined, and as many that download. With the handshakes, they never take more than 7/8 of the limit on open files |
| a join token's number of terminals | one ledger entry every 100 ms from each anchor, for all its peers together | one counter for each token |
| bytes, TLS padding and WebSocket fragments | 500 kB a second, counted beneath TLS. All peers together get as much as 256 would | 40 KiB that are not yet a whole message. The rest waits in the kernel's buffers |
| messages | 500 a second. Each message that was not asked for, pings included, makes the anchor stop reading from that peer for 250 ms or more, once an allowance of 20 s of such delays, or of 4 kB, is used up | 16 KiB each. At most 4,096 wait for the pass loop, which takes 128 between two passes |
| a draft | only the steps that were ordered are looked at, up to 48 at a time. [The scheduler](../docs/scheduler.md) caps the time that wrong tokens can waste | 64 steps, of 4 choices after a path of 32 tokens. A draft tree has 1,024 nodes at most |
| answers to a probe | 24 rounds in 10 s, with 96 probes busy at once. The model is not run | 1,024 probes at once |
| a referral ticket | one hash, if it names a stream that moved here in the last 6 s | 512 bytes. At most 1,024 wait, for 1 s each |
| not reading what it is sent | a write may take 2 s, and the pass loop never waits for one | 128 messages |
| downloads of the draft model | 8 at once, for 60 s each, within `--download-rate`. The file is hashed only when it changes | 64 KiB each |
| a peer's reputation | constant for each draft token | a fixed size, and gone when the connection closes |
| a draft for a stream that has a grammar | its masks count against that stream's limits. If they exceed one, the stream gets a fresh process, and goes without drafts for the next 32 tokens, or for longer if that has happened before | the same |

### From the operator

| input | what bounds its time | what bounds its memory |
|---|---|---|
| a change to the chat page's settings | one entry in the log. The ledger checks the operator's key and every size below as it applies the change | only the latest settings are kept: 225 KiB at most |
| the page's name and greeting | they are shown as text, never as markup | 1 KiB each, in each of 32 languages |
| the logo | no server decodes it. It must begin as a PNG, JPEG or WebP file does, and is served as that type with `nosniff` and the pages' content security policy, so it cannot carry script | 128 KiB |
| the system prompt | it is tokenized with each chat, at the expense of that chat's account | 32 KiB, and the model's context |
| a new target model, sent with `anchor.pem` | it is first loaded in a child process, for as long as that takes, while the anchor serves | the disk. A model that was tried and not used is deleted at the next change. If memory runs out, the kernel ends that child first |

### From a model file

| input | what bounds its time | what bounds its memory |
|---|---|---|
| the metadata | it is read once | 256 MiB when decoded |
| the tensors' number, shapes and offsets | each is read once, and no two may overlap | each must lie inside the file, which is checked before any is read |
| the numbers of layers, heads and experts, and the widths | loading stops at the first that does not match a tensor's shape | nothing is allocated for a size that the file claims unless the file is large enough to hold that much |
| the KV cache, through `block_count`, `head_count_kv` and `key_length` | the length of the context | one token's entry may take 1/512 of the size of the weights. Published models take 1/3,000 or less |
| the activations and logits of a pass | the size of the weights | rows are at least 256 weights long, so one token's activations and logits take under a twentieth of the size of the weights |
| `context_length` | it can only lower `--context-tokens`, and a peer's limit of 16,384 | the same |
| the vocabulary | 1,000 bytes for one token. The patterns that cut text into words are ours, and the file only names one | 4 MB of text in all |
| the chat template | it is parsed and run only in the sandbox, for 0.5 s of CPU at a time. A template that exceeds a limit on any of about ten sample chats does not load | 1 MiB of source, 32 MiB in the sandbox, and 4 MiB of prompt |
| a weight that is NaN | it reaches the logits, so the reply ends with the error `invalid_logits` and a peer drafts nothing | |
