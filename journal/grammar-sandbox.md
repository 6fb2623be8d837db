# Running grammars in child processes

**The problem.** llguidance's time and memory are not bounded by the size of a schema. The first defence was a list of forbidden shapes
([constrained.md](constrained.md)), and an independent check soon found shapes that were not on it. One 1 KB request made all three anchors
run out of memory. Another was cheap at first, and stalled the pass loop for 35 s in the middle of its reply. A valid 28 KB schema paused
other streams for 15 s when its stream moved, because the new owner computed every earlier mask again inside the pass loop.

Now llguidance runs only in child processes (`crates/sandbox`), and the list is gone. `crates/model/src/grammar.rs` is the place to start reading.

## Choices
**How to limit a process.** The child counts its own heap in its allocator, and a second thread watches its CPU clock. `setrlimit` and Windows's job
objects were the alternative, but they differ between systems, and cannot say how much one call kept. That figure is needed to know which of a
worker's replies is at fault. Only CPU time is limited, so a busy or paused machine makes no schema fail.

**How many processes.** One for each stream would isolate best. It was not built, because a worker takes 29 MB and 200 ms to start with a vocabulary of
49,000 tokens, and an anchor may have hundreds of such streams. So there are eight, shared out by account. A worker's state is only a cache: when
one is killed, its other replies compile again and replay their text. That takes a few milliseconds each, since replaying computes no masks.

**What the pass loop does without a mask.** The masks for a pass's draft tokens are requested as the pass starts. A stream is planned even if
its first mask has yet to arrive, since it nearly always arrives while the model runs. If it does not, the stream gets no token and sits out until it has.

**How a reply fails.** It used to be cut at the same token on every anchor, by llguidance's own counts of work. Those counts depend on which
masks were computed earlier, and now that includes masks for peers' drafts. So they are switched off, and a reply that passes a limit ends with an error and no
further token. It is first tried once more without drafts, since otherwise a peer could end a stream by drafting into a costly part of its grammar.

**Two trials.** A new schema gets 40 ms first. Only one that needs more queues for the full 0.6 s, so ordinary schemas never wait behind those.

## What schemas cost
With the stand-in's 4,346 tokens, in a build with debug assertions. A mask for one of these takes 6 to 35 microseconds. A reply may hold 16 MiB.

| schema | compiling, ms of CPU | memory once compiled, KB |
|---|---|---|
| six properties, with formats and ranges | 2 | 126 |
| a choice of 36 objects, like a list of tools | 8 | 923 |
| an `enum` of 3,000 strings | 12 | 1,155 |
| 800 required properties (26 KB) | 27 | 2,154 |
| 500 optional properties, which used to be refused | 46 | 1,935 |

A string with a `maxLength` grows by 7 KB a token, because llguidance keeps every lexer state that a mask visits. Such a reply used to be cut after
about 7,000 characters. Now it is compiled again whenever it has grown large, and passed 30,000. Somewhere before 41,000 the replay alone is too large, and it fails.

## Under attack
One VM with 8 cores ran `draftmesh up` with three anchors, 600 simulated peers and the clients. 94 honest clients ran throughout: 40 with no schema, 20 on a key with
a new schema in each request, and 34 patrons with the same. Each row is one run of 14 s (20 s for the last). No honest request failed in any of them.

| attack | its answer | longest gap with no schema, ms | longest gap for the key's schemas, ms | longest gap for patrons' schemas, ms | TTFT p99 for the key's schemas, ms | largest anchor with its children, MiB |
|---|---|---|---|---|---|---|
| none | | 61 | 61 | 61 | 181 | 161 |
| nested arrays, 8 at once from one address | 400 within 0.23 s | 88 | 88 | 96 | 251 | 176 |
| 1,500 `patternProperties`, 30 at once from one key | 400 within 2.25 s for a quarter, and 429 for the rest | 189 | 247 | 208 | 574 | 193 |
| costly late, 20 at once from one address | `schema_too_costly` | 105 | 105 | 346 | 219 | 195 |
| the same, 80 at once from 40 addresses | `schema_too_costly` | 98 | 99 | 512 | 320 | 199 |
| lexers that outgrow the limit, 200 at once from one key | mostly `schema_too_costly` | 143 | 158 | 143 | 373 | 416 |
| 30 streams with the 26 KB schema, and an anchor is killed | all served, with gaps of 220 ms | 220 | 220 | 220 | 208 | 330 |
| the costly kinds together, 320 at once from 16 keys | 400 within 4.1 s, 429, three 503s, or `schema_too_costly` | 450 | 846 | 622 | 1,591 | 410 |

So isolation is not complete. Patrons share workers with one another, as keys do when there are more of them than workers, and each hostile account can stop a
shared worker once before it is moved away. The workers of three anchors also competed for this one machine's processors. Under the attack from 40 addresses, TPOT with
no schema rose from 16.5 to 28.6 ms. The likely cause is that simulated peers share threads and workers, which real peers do not, but that was not confirmed.

Later an independent attack cut the time for which a grammar may queue before its full trial from 1 s to 0.25 s. With no peers on the machine, 30 costly schemas at once
then had their 400s within 0.8 s. Beside the 600 simulated peers, the median fell from 2.1 to 1.5 s, but the slowest still took 2.5 s.

## A second attack
Reading the source showed three ways for one account to pause the replies that share its worker.
- An account was not blamed for a costly call if its reply had ended during that call. So replies that ended just in time could stop a shared worker again and again.
- A call could hold a shared worker for its whole limit, which is 1.2 s for compiling. Now it is stopped after 40 ms, and made again once its account has been moved.
- One address could take all the patrons' workers and then become a suspect, which sent the other patrons into quarantine. Now an address uses two workers at most.

Each has a test. The pause is not gone, since nothing shows beforehand which mask will be costly, and stopping it ends the worker. Only a process for each account would cure that.
The attack "costly late" was run on the old and new code alternately, on one VM with 600 simulated peers. The longest gap for patrons at other addresses was 340, 134 and 175 ms
before, and 140, 215, 121 and 127 ms after, while replies with no schema had gaps of 74 to 106 ms. Those runs are too few and too varied to prove a gain. With no peers it was 102 ms before and 114 after.

The slowest 400 was unchanged: 1.6 s with no peers, and 2.3 s beside the simulated peers. A trial is limited in CPU time, so it takes longer on an overloaded machine.
So a request now waits 1.75 s by the clock for its verdict, and then gets 429. The trial itself keeps its limit in CPU time, because a busy machine must not make a valid schema invalid.
Beside the 600 simulated peers, on eight busy cores, one key's slowest 400 then took 1.7 s. The deadline has a price: while 16 keys attacked together, 13 of 134 honest requests with a
new schema got 429. In the same run, "costly late" paused other addresses' replies for up to 0.27 s from one address and 1.0 s from 40, and the 16 keys paused them for 2.5 s.

## Speed
`bench peak --arm mesh --constrained 0.5`, on VMs with 8 cores, with one build in which the sandbox could be switched off. No difference shows beyond that between runs.

| grammars run | TPOT p50, seed 1, ms | p99, seed 1 | p50, seed 2 | p99, seed 2 |
|---|---|---|---|---|
| in the sandbox | 32.4 | 39.8 | 33.4 | 41.7 |
| in the sandbox on anchors only | 33.5 | 41.0 | 32.9 | 38.9 |
| in each process | 33.0 | 40.5 | 32.5 | 39.2 |

## Wrong guesses
- That the cache of compiled grammars could go. Without it the exactness test took over 120 s instead of about 30.
- That peers could use the anchor's background threads. The first version (df00381) did, and TPOT at p50 was 33.5 and 34.9 ms against 31.3 and 33.6 before. Moving
  simulated peers off the runtime's threads did not help, and took a third more CPU. Now a peer calls its worker itself.
- That replies with the same grammar should always share a worker. After a failover, sixteen with the 26 KB schema overfilled one, and evicted each other's replays
  for 5.5 s. Now placement looks at memory, and running replies go before compiles.
- That one share for each address was enough. Forty addresses then reached every worker, and paused a key's streams for 592 ms. Now all patrons have one key's share.
