# Charging bytes before they are spent

**The problem.** Admission counted tokens and nothing else. An independent check put 500 KB in fields that are stored and never
tokenized, and anchors grew by gigabytes in a minute. It also cut the anchors apart for 45 s under replies with log probabilities.
Each anchor's backlog was then too large for one entry of the log, so it never committed.

## What was measured
Each pattern ran for 60 or 90 s against `draftmesh up` on one 8-core VM, in a debug build with optimisation. Another key sent five
ordinary requests a second throughout. The figures are peak resident memory in MiB. A run was stopped once a node passed 3,500.

| pattern | largest anchor, before | after | gateway, before | after |
|---|---|---|---|---|
| 500 KB in `reasoning.summary`, 64 at a time | 3,500 in 28 s | 164 | 293 | 105 |
| 500 KB in a `call_id` on each turn of a chain | 3,558 in 14 s | 78 | 1,095 | 77 |
| `n: 16` with `top_logprobs: 20`, never read | 558 | 250 | 2,006 | 656 |
| 3,000 bodies of tiny JSON objects, sent slowly | 32 | 32 | 3,907 in 13 s | 559 |
| one large response, read by 2,000 stalled clients | 693 | 221 | 3,540 in 22 s | 521 |
| summaries from four keys, paced to stay under the traffic limit, with one anchor paused for 45 s | not run | 852 | not run | 132 |
| summaries, slow bodies, unread replies and 6,500 unfinished headers together | not run | 554 | not run | 726 |

Afterwards the other key had every request served, none in more than 1.2 s, and its stored response was still there. The highest
figure is the paused anchor's, which holds its old state, the snapshot's bytes and the new state at once. That is why the default
storage is only 256 MiB.

With 330 replies of 2,000 tokens and `top_logprobs: 20`, all packets to the anchors' ports were dropped for 45 s. Before, all 330
failed. Now a new request was served 0.8 s after the packets flowed again, and all 330 finished.

## Who loses a finished stream when the storage is full
| rule | what is wrong with it |
|---|---|
| the oldest stream of all, as before | one key pushes out everyone's |
| the oldest of the account that holds most | a new key can still take half of what the main application holds |
| a fixed quota for each key | the operator must set it, and one busy key cannot use an empty store |
| **the oldest of the account that asks, once it holds twice what is free** | many abused keys together leave little: each leaves a third |

These were compared by argument, and only the last was built. It is the rule by which the KV cache and a gateway's connections were
already shared. A stream younger than the grace period is never dropped, since its client may still be reading it.

Storage alone does not bound the log, because `store: false` gives the room back at once. So a gateway also limits each account's
traffic, and the log is compacted by size.

## Telling a deadly stream from bad luck
Ending a stream after N crashes of its owners also ends ordinary streams when anchors crash in quick succession, and ends those that
moved with the deadly one. A note written by the dying anchor would miss the case in which the kernel kills it for its
memory. So the leader runs an experiment (`placement/crashing_streams.rs`), and pays for it with six crashes.

With anchors patched to abort on one seed, and restarted after 0.3 s, that request got its error 5.6 s after the first crash. The 200
streams beside it all finished. With 40 random kills in 24 s and no deadly request, all 200 finished too.

## Wrong guesses
- The ledger looked like the whole problem. Three of the five patterns that were run on the old code hurt the gateway most. It now
  keeps log probabilities encoded, and unpacks each only while writing it.
- The wait before a suspect's trial was first twice the time between its own last two crashes. That included its time in the queue
  behind other suspects, so an ordinary stream could wait for minutes. A test of repeated crashes found it.
- The backlog was first sized by its first token's number of alternatives. The stand-in gives some tokens fewer than were asked for,
  and anchors ran a quarter further ahead than intended.

## An independent attack
Someone who wrote none of this attacked `draftmesh up` as one key or one address, in a release build on an 8-core VM with no peers. Other callers sent ten requests
a second, half of them patrons with a schema. Each figure is the worst of one run of 12 s. With no attack, TTFT and gaps were both under 0.1 s.

| attack | cause | TTFT before, s | after | gap before, s | after |
|---|---|---|---|---|---|
| 1,500 clients read one stored response of 1 MB | it was charged only after it had crossed the link | 5.4 | 0.07 | 4.6 | 0.06 |
| 1,000 clients ask for `n: 16` and one token | 16,000 streams were asked of the ledger at once | 2.5 | 0.8 | 1.8 | 0.14 |
| 1,500 clients repeat such a request | the same | 0.9 | 0.14 | 0.4 | 0.07 |
| 800 clients resume at the last token of replies with log probabilities | all the earlier tokens were fetched again, uncharged | 0.7 | 0.15 | 0.4 | 0.11 |

Three pieces of work were quadratic, and are now linear. Parsing a long tool call at each token took 2.2 of a gateway's cores, and matching `allowed_tools` took
3.1. A `logit_bias` of 1,024 tokens on 400 streams raised everyone's TPOT from 35 to 47 ms. One address could also fill the patrons' storage with streams that were too young to
drop. A test shows that refusing other patrons, though on the running cluster their short requests still fitted.

These stopped no node and failed no other caller's request: 3,000 random combinations of extreme settings with resumes and erasures; floods of erasures, new schemas, background responses
and `/tokenize`; hanging up while choices open; long stop strings; forced replies; and runs of 500 KB of one character, under three real pre-tokenizers. The largest node took 915 MiB.

## A second independent attack
It first cured two things that the first had left. A key that resumed 48 completions with `n: 16` and log probabilities at once got 503 for all of them, because each paid for only
some of its choices in time. Now the first choice pays for all. And a tool call whose arguments are between tags is now parsed in linear time. It also
[narrowed what a costly grammar can do](grammar-sandbox.md#how-many-processes).

These then ran against `draftmesh up`. No node crashed, no request hung, and every reply had the tokens of `draftmesh generate`. The machine was too busy for any timing to count.

| attack | result |
|---|---|
| the anchors' own drafter: prompts from one character to the whole context, around each window's length, with `max_tokens` from 1, `n: 16`, schemas, erasures and killed anchors | 1,658 exact replies with the stand-in, and 287 with SmolLM2. No KV cache was left reserved |
| peers that behave until they are given chats, and then send NaN confidences, impossible tokens and versions, floods, 16 MB messages or endless fragments, or stop reading | no anchor passed 40 MiB. No peer was sent a private or a trusted stream, and `peers_per_reply: 2` held through failovers |
| tickets for following a stream or changing anchor, with a bit flipped, with another join token, at another anchor, or copied | only true tickets were honoured, and none twice |
| two operator keys revoke each other through two gateways, 25 times | one survived each time |
| a revoked operator key asks for 240 changes through a gateway that was paused during the revocation | all got 401 |
| whichever anchor runs one stream is killed before its first token | it got its error after six crashes, in 6.7 s |
| the anchors are killed in turn, 24 times, about a second apart, under 12 long replies | none was blamed, and all finished |
| 1,067 copies of SmolLM2's file, each with four bytes of its metadata or tensor table overwritten, given to `draftmesh generate` | each was refused or ran, in 152 MiB at most |

The hostile peers drafted poorly on their probes, so they were given few chats: 15 in the run with `peers_per_reply`. Little of what they sent was ever verified in a pass.

## A third independent attack
The third round tried peers that draft perfectly and then lie, flood or fall silent, peers that crowd one anchor and refuse to move, floods of private
chats from one address, and the operator's and the demo's APIs without their keys. No node crashed, none passed 200 MiB with the stand-in, and none of over 5,000
replies differed from `draftmesh generate`. The longest gap for other callers was 0.22 s, beside private chats whose `logit_bias` made every draft right.

Costly sampling settings still slow others with a real model. With SmolLM2-135M on three threads an anchor, on a busy machine, 128 chats from one address asked for
`top_p`, `top_k` and log probabilities at temperature 2. Other callers' median TPOT was 122 ms and their longest gap 0.32 s, against 14 ms and 0.13 s beside as many ordinary chats.
With either kind of chat, the slowest TTFT was about 2 s.

Under a flood of costly schemas, with the whole cluster and its clients confined to three busy cores, every refusal came within 1.83 s. On one core the slowest took 2.2 s, because the
deadline counts from a request's arrival at the anchor.

## Metering the sampler
A faster sampler did not end that attack, since some settings will always cost several times the default. So each stream's sampling is now timed, in
`verify`. What it takes beyond twice the cheapest stream's is its excess, and all streams' excess together gets a quarter of a pass (`scheduler/sampling.rs`).

The same attack ran on one idle VM of 8 cores, with SmolLM2-135M on two threads an anchor. Six ordinary clients were timed beside 128 chats from one
address. The builds with and without the meter ran alternately, three times each.

| the 128 chats | meter | others' TPOT at p50, ms | others' longest gap, ms | the 128 chats' tokens a second |
|---|---|---|---|---|
| none | on | 7.5, 6.7, 7.8 | 28, 21, 22 | |
| ordinary | off | 45, 45, 47 | 442, 198, 196 | 2,421, 2,446, 2,597 |
| ordinary | on | 40, 47, 45 | 189, 262, 310 | 2,793, 2,480, 2,481 |
| costly | off | 126, 125, 112 | 201, 229, 161 | 1,015, 1,014, 1,146 |
| costly | on | 13, 13, 13 | 69, 37, 31 | 595, 529, 607 |

The price is paid by the costly chats, which get about half as many tokens. It is paid only while some cheaper stream is running.

Three other designs were considered, and not built.
- **A virtual clock for each account, as for prefill.** It bounds one account, but forty addresses would have forty shares. It would also let an account run
  all its streams in one long pass and then wait, which others would see as a pause.
- **A price for each setting.** The cost depends on the vocabulary, the machine and the logits, so any table would be wrong somewhere.
- **Sampling on other threads.** On a CPU server those cores belong to the model, so the time would only move.

## A fourth independent attack
**First tokens escaped the meter.** A stream was timed only once it had a token, and a prompt was priced by its length alone. So one key kept 960 one-token
prompts with `max_tokens: 1` waiting, and hundreds of them were sampled in a single pass. Now an account gets only as many first tokens in a pass as
would fit in the share at the costliest settings. Estimating from the account's earlier streams was rejected, since it could alternate cheap and costly ones.

The builds ran alternately on one idle VM of 8 cores, with SmolLM2-135M on two threads an anchor. With no attack, another key's TPOT was 5 ms and its longest gap 13 ms.

| the flood's settings | limit | others' TPOT at p50, ms | others' longest gap, ms | the flood's requests of 16 choices that were served |
|---|---|---|---|---|
| default | off | 43 | 154 | 2,624 |
| default | on | 9 | 37 | 1,690 |
| costly | off | 58, 34 | 525, 451 | 1,221, 1,313 |
| costly | on | 10, 10 | 34, 28 | 996, 975 |

That version priced first tokens by the cheapest running stream, so an account with only costly streams could have tightened the limit for others. It now goes by the cheapest
token ever. On another VM, with no control run, others' TPOT was then 14 ms beside the default flood and 19 ms beside the costly one, and their longest gap was 141 ms.

The meter could not be turned against callers who ask for `top_p` and log probabilities. Their TPOT was 12 ms alone, 22 ms beside a key that ran both very cheap
and 128 very costly streams, and 72 ms beside 128 ordinary ones.

**A grammar can hide some cost from the meter**, which goes by the quicker of a stream's last two passes. Beside 128 replies whose every second token had only two
choices, others' TPOT was 46 ms with costly settings and 36 ms with the default. That is about the quarter that costly streams may take anyway. Going by the second
slowest of eight passes gave 44 and 38 ms, so it was not adopted.

**A deferred prompt could hold up others.** The search for blocks to import claimed all of a stream's missing blocks, even if its account had to wait. Other patrons then
waited with it for the operator's system prompt, if that was not cached. This was shown by a test, and not on a cluster. Now that search claims only blocks that it can import.

These harmed no one: floods that reserve 8,000 tokens and stop at once, and 1,500 peers that use made-up tickets to stay on a crowded anchor, which does let them in.
A schema of 1,100 properties from one address cost others the help of 90 simulated peers while it was being sent: their TPOT rose from 8 ms to 17 and 24 ms, on a busy machine.
The anchor counted the time that a peer spent compiling as slow prefill, or as silence. It no longer judges a peer by that time.

## A fifth independent attack
It found four more ways for one key to harm others. The first two were in code that had just been written. The first three now have tests.

- **The queue for room let a key keep the room that it must leave for others.** Its requests waited because of that rule, and every later request had to leave
  room for them. Small chats' TTFT rose from 72 to 700 ms, and 2 of 40 got 429 while 14,000 tokens were free. A waiting request now keeps no room from an account that holds less.
- **A reply that had ended stayed in its account's queue of grammar calls until its turn**, with its grammar's text. One key made a round of that queue take minutes, and
  opened and dropped 430 streams a second meanwhile. Each anchor passed 1.5 GiB in 92 s. Such a reply now leaves the queue at once.
- **The KV cache remembered every finished stream for five minutes, unless its blocks were needed.** A stream that only repeats a cached prompt needs no block, so
  45,000 of them took each anchor to 740 MiB in 80 s, and after three minutes, looking through them paused others for 5 s and had healthy anchors evicted. The cache now remembers
  4,096 streams at most, and the longest gap under that attack is 0.23 s. One key can still push others' cached prefixes out, as it can with new prompts.
- **The budgets added up to more than 1.5 GiB.** One key filled the KV cache's records, its share of the storage and the grammars' memory, and took anchors to 1,613 MiB.
  The grammars now get 740 MiB, and the same attack reaches 1,346. So about 600 replies with ordinary schemas fit on one anchor, and any more take turns. That figure is
  worked out from what one reply takes, and was not measured again.

With SmolLM2 on a machine that had twice as much work as processors, 128 costly chats raised others' TPOT to between 53 and 82 ms, and not to the 13 measured above. A key's
960 short streams raised it to as much as 301 ms. In one such run, 9 of 24 other requests were refused, for a reason that was not found.

## A sixth independent attack
This attack looked mostly at the gateway, and tried no hostile peer. It found four ways for one caller to harm others. Three were fixed, and its own scripts were then run
again, once each. No node crashed, and none of 2,477 replies was wrong.

| attack | cause | before | after |
|---|---|---|---|
| a patron asks for errors that quote 0.5 MB, and reads none | hyper takes a whole body at once, and the request's charge ended then | the gateway reached 1,572 MiB in 23 s | 22 MiB |
| one address with no key asks for `/openapi.json` on 1,600 connections | no quota covered it, and the document was built for each request | 0 of 48 other requests were served | all 48, with a TTFT of 0.3 s at most |
| a key stores 170,000 tiny streams, and then sends 90 large requests | one round of admission looked through all of them for each request, with the ledger locked | replies paused for 6.1 s, and half of new requests got 503 | 0.22 s, and none, with 51,000 stored. An independent check later stored 170,624, and saw 0.19 s and no refusal |
| a key opens 3,000 readers of one running stream | a reader pays traffic only for the tokens from before it joined | others' TTFT was 0.9 s, or 4.1 s with some 503s if the gateway had four shared cores | **not fixed** |

A limit on the readers of one stream would not cure the last, since the key could use more streams. Further readers should pay for each token as it is sent to them.
The attacker also suspected, and did not try, that the id of a request which is awaiting admission could be used again with a larger body.

**No round has yet found nothing.** The last three each found three or four faults, and nearly all were something that a caller could make grow, and that no budget counted.

## What is left
A key that fills the anchors with 1,000 short streams raises everyone's TPOT to about 70 ms. The size of a batch is now limited by
[a least speed](least-speed.md), but that many streams are within it. The same entry tells how a flood of long prompts on new anchors was cured.

The sampler's time was not charged to an account, until [it was metered](#metering-the-sampler). On made-up logits for 151,936 tokens, a token took 0.6 ms by default, 1.8 ms with `top_p: 0.9`, and 16 ms with that at
temperature 2, which sorts nearly the whole vocabulary. Log probabilities took 2.7 ms. Sorting by integer keys saved only a fifth of the sort, so it was not adopted.
The sort has since been [replaced](sampler.md#top_k-and-top_p-in-linear-time).

A key that sends large requests far above its traffic limit gets almost none through, because a body is charged when it is read and
the request can still be refused when it is sent on. It harms only itself.
