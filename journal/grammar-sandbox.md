# Running grammars in child processes

**The problem.** llguidance's time and memory are not bounded by the size of a schema. The first defence was a list of forbidden shapes
([constrained.md](constrained.md)), and an independent check soon found shapes that were not on it. One 1 KB request made all three anchors
run out of memory. Another was cheap at first, and stalled the pass loop for 35 s in the middle of its reply. A valid 28 KB schema paused
other streams for 15 s when its stream moved, because the new owner computed every earlier mask again inside the pass loop.

Now llguidance runs only in child processes (`crates/sandbox`), and the list is gone. `crates/model/src/grammar.rs` is the place to start reading.

## How many processes
Stopping a costly grammar means ending its process, and whatever else that process was doing.

**Eight processes, shared out by account** (until e9bb046). A process took 29 MB and 200 ms to start with a vocabulary of 49,000 tokens, so one
for each account seemed too costly. Two independent attacks then led to rule after rule: a share of the processes for each key and address, a list
of suspects, a quarantine process, a stop after 40 ms, and two kinds of trial. Still each hostile account could pause the replies that shared its process
once, because nothing shows beforehand which mask will be costly. Sixteen keys paused others for 2.5 s, and 13 of 134 honest new schemas got 429.

**A forked process for each reply** (now). One *template* process builds the token trie, and forks a worker whenever one is wanted. The
workers share the trie's pages, so a worker costs a few milliseconds and under 1 MiB with any vocabulary. All the rules above were deleted. A worker that has stayed
small and cheap serves a later reply, so in steady traffic few are forked. Windows cannot fork, but only peers run there, and they start each worker afresh.

Two other designs were considered and not built. A process for each *account* would still need rules for sharing its memory among the account's replies. A thread
for each account cannot be stopped. The price of forking is `crates/sandbox/src/forking.rs`, which needs unsafe code for `fork`, a timer and signal handlers.

## Other choices
**How to limit a process.** The worker counts its own heap in its allocator, and a timer on its CPU clock checks the time. `setrlimit` and Windows's job
objects were the alternative, but they differ between systems, and cannot say how much one call kept. A schema is judged only by CPU time, so a busy or
paused machine makes no schema invalid.

**How to bound the memory of all.** Six hundred replies at their limit would take 9.6 GiB. So a worker asks the anchor before its heap or its stack grows, and the anchor
keeps the total under 740 MiB (at first 1 GiB) by ending the largest worker of the account that holds the most. That loses only a cache: the reply compiles its grammar again and replays its text. If it had made fewer than
32 tokens with that worker, it first waits until twice its size is a fair share, since otherwise large grammars would evict one another for ever.

**How to share the processors.** The kernel shares them between processes, so an account may make only four calls at once, and [one whose time has been extended](bugs/bug-185-new-costly-replies-delay-a-rebuild.md), however many replies it has. Workers run at nice 5,
and at nice 15 once they have been costly. Costly trials run only on idle processors, except for four at a time, so that a busy machine still refuses a lone costly schema within 2 s.
That number was two at first. One account could then take both places, and on an overloaded machine another's valid schema got 429 in one test run of six.

**What the pass loop does without a mask.** The masks for a pass's draft tokens are requested as the pass starts. A stream is planned even if
its first mask has yet to arrive, since it nearly always arrives while the model runs. If it does not, the stream gets no token and sits out until it has.

**How a reply fails.** It used to be cut at the same token on every anchor, by llguidance's own counts of work. Those counts depend on which
masks were computed earlier, and now that includes masks for peers' drafts. So they are switched off, and a reply that passes a limit ends with an error and no
further token. Only a fresh worker with no drafts decides that, since otherwise a peer or a failover could end a stream ([bug 15](bugs/bug-15-drafts-end-a-reply.md)).
It decides by its counts of memory and allocations, and never by time ([bug 141](bugs/bug-141-cpu-time-decides-a-costly-reply.md)).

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
a new schema in each request, and 34 patrons with the same. Each cell is one run of 11 s. No honest request failed in any of them. "Costly late" is a schema that passes
its trial and then forces 18 MB of text. The gap is the longest between two tokens, for callers at other addresses than the attacker's.

| attack | gap with a schema, shared, ms | gap with a schema, forked, ms | gap with no schema, forked, ms | TTFT p99 with a schema, shared, ms | TTFT p99 with a schema, forked, ms |
|---|---|---|---|---|---|
| none | 69 | 102 | 102 | 137 | 199 |
| costly late, 20 at once from one address | 154 | 90 | 90 | 139 | 200 |
| costly late, 80 at once from 40 addresses | 470 | 88 | 89 | 623 | 207 |
| costly late, nested arrays and growing lexers, 320 at once from 16 keys | 2,781 | 180 | 176 | 1,362 | 600 |
| 1,500 `patternProperties`, 80 at once from 40 addresses | 137 | 199 | 182 | 1,538 | 1,174 |
| the same, one at a time | 61 | 80 | 80 | 134 | 185 |

With forked workers, replies with a schema pause no longer than replies with none. What remains is the load on this one machine's processors. Two things got worse.
- Costly trials now use every idle processor, where they used two on each anchor. Under the 80 at once, TPOT with no schema was 19.9 ms against 14.4. Either way,
  over 95% of those requests got 429 and not 400, since each needs 0.6 s of a processor. One at a time, they got 400 within 1.4 s, against 0.9 s.
- With no attack, the median TTFT with a new schema rose from 84 to 110 ms. With no peers on the machine it was 76 ms before and 78 after. So the likely cause is the
  simulated peers, whose workers now compete with the anchors' for these processors, but that was not confirmed.

## Memory
These figures, taken before stacks and accounts were counted, are proportional set sizes with page tables, for one anchor and all its processes. Each stream came from an address of its own.

| load | processes | memory, MiB | longest gap for ordinary schemas, ms | longest gap with no schema, ms |
|---|---|---|---|---|
| 654 streams with ordinary schemas | 656 | 654 | 189 | 178 |
| 54 of those, and 600 whose lexers grow without limit | 649 | 1,012 | 115 | 114 |

In the second run, 440 of the 600 hostile streams were still unfinished 25 s after the last had begun, since they take turns for memory.
Once stacks and accounts were counted, one key's 1,000 replies with deep stacks took the anchors to 1,047 MiB, and another key's large schemas were all served.
That machine had three times more work than processors, and their first tokens took up to 10 s. The likely cause is that a schema which takes over 40 ms to compile runs at nice 15.

A larger vocabulary costs memory mostly once. These are for 100 replies with an ordinary schema, and synthetic vocabularies:

| tokens in the vocabulary | template and first reply, MiB | each further reply when compiled, MiB | after 100 tokens, MiB |
|---|---|---|---|
| 4,346 | 4 | 0.5 | 0.8 |
| 150,000 | 99 | 0.8 | 1.3 |

## Speed
`bench peak --arm mesh --constrained 0.5 --seed 1`, on one VM with 8 cores. An earlier comparison had found no difference between the shared processes and no sandbox at all.

| workers | TPOT p50, ms | TPOT p99, ms | TTFT p50, ms | TTFT p99, ms |
|---|---|---|---|---|
| forked, first run | 31.0 | 34.5 | 136 | 287 |
| shared | 31.1 | 34.3 | 136 | 278 |
| forked, second run | 31.0 | 34.6 | 137 | 281 |

## Wrong guesses
- That a process for each reply was too costly. That was true only of starting one afresh.
- That a forked worker shares all that it does not change. With 150,000 tokens each one took 5.4 MiB, because its allocator worked among the gaps that building the trie had left.
  Now the trie is built on another thread, which has an arena of its own.
- That counting the heap bounds a worker. An independent attack found a valid 19 KB schema that fills 7.5 MB of stack, and took anchors to 3 GiB with it. Now the stack
  is closed, and the handler of the fault asks for each further piece.
- That evicting the largest worker is fair. The same attack filled the budget with one key's workers, each a little smaller than another key's one, which then waited for as long as the attack lasted.
- That nice 15 was low enough for costly trials. Eighty of them raised others' longest gap to 251 ms, and ran on for many seconds after their callers had been refused.
- That the cache of compiled grammars could go. Without it the exactness test took over 120 s instead of about 30.
- That peers could use the anchor's background threads. The first version (df00381) did, and TPOT at p50 was 33.5 and 34.9 ms against 31.3 and 33.6 before. Moving
  simulated peers off the runtime's threads did not help, and took a third more CPU. Now a peer calls its worker itself.
