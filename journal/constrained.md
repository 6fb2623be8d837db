# Schemas, tools and penalties

**The problem.** Plain chat worked in every SDK, but tools, JSON output and penalties were not supported. All three
change how a token is drawn, so each could break exactness, and each could leave peers drafting for a text that the
anchor will not write.

## One sampler
`Sampler` is built from the request's settings and the text so far, and nothing else. The oracle, the owner, a new owner and
a peer all build the same one. A request with no processors has no state, and the stand-in's pinned fingerprint of plain chats was
the same with the new sampler. The fingerprint has since gained a constrained chat.

- Forced text is tokenized by longest match, so that a peer with only a vocabulary forces the same tokens.
- Log probabilities go into the ledger with their tokens. Computing them again at a resume would need the prompt and a pass.
- `n` is n streams read by turns, so an event's id does not depend on which anchor was faster.
- A call is sent only when it is whole. Streaming its arguments would let `max_tokens` leave some that do not fit.

## What hostile schemas did to llguidance
This section and the last describe the first defences, which [the sandbox](grammar-sandbox.md) has replaced.

| schema | at first | now |
|---|---|---|
| a chain of 1,500 `$ref`s | **stack overflow**, which would have killed each anchor in turn | compiled on a thread with a large stack |
| `minimum` of -2^63 | **a panic**, which llguidance catches unless panics abort | release builds unwind, a hook aborts on any other panic, and such bounds are narrowed |
| 2,000 optional properties | 920 ms to refuse | refused in 2 ms |
| a `const` of 60 KB | 2.6 ms a token | refused |
| the pattern `e.{60}Q` | accepted, then 0.9 ms a token until it was cut short | refused by a trial run |

An ordinary schema costs 7 to 25 microseconds a token on the stand-in. Work is counted and never timed, and a new owner makes
every earlier mask again, so a reply that proves costly late is cut at the same token everywhere.

## Speed
Rehearsals of `peak` with `--constrained 0.5`: a quarter of the requests have a schema, and a quarter penalties. Speed-ups are at
p50 / p99. With none constrained they are 1.49 / 1.38. The no-peer arm drafts forced tokens too.

| | constrained | the others |
|---|---|---|
| peers scored on every token, three seeds | 1.28 to 1.49 / 1.20 to 1.32 | 1.41 / 1.19 to 1.26 |
| **no credit to a peer for a forced token** (kept), one seed | 1.31 / 1.36 | 1.50 / 1.30 |
| the same, with only penalties, on half | 1.47 / 1.41 | 1.50 / 1.41 |
| the same, with only schemas, on a quarter | 1.26 / 1.21 | 1.48 / 1.37 |
| and no forced token counts as its stream's progress | 1.00 / 0.99 to 1.02 | 1.00 / 1.00 to 1.03 |
| and no accepted forced draft does, two seeds | 0.93 to 1.35 / 1.11 to 1.13 | 1.19 to 1.20 / 1.09 to 1.12 |

The constrained median lies between two groups, so it swings from seed to seed. **Streams under a schema, taken alone, miss 1.3.**
They are already a fifth faster with no peers, so the scheduler sees them as ahead. Two attempts to correct that made all streams
slower, probably because a stream that then looks behind caps every pass's drafts. Neither was kept.

## Wrong guesses
- That Open WebUI needed only tools. Its 36 took 11,853 tokens of a context of 8,192. Listed briefly they take 3,363.
- That the first browser check had passed. It took the error message for a reply.
- That log probabilities could ride on each choice's first chunk. The Python SDK's helper counts a later choice's twice.

## What an independent check found
It sent hostile schemas to a release build. llguidance's own limits apply too late for some: a 312-byte schema with three `multipleOf`
values took 2 GB and never finished, and four requests with 1,500 `patternProperties` held every anchor's compiling threads for minutes. Those
forms are now refused by size, which cures no form that has yet to be found; compiling in a process with limits would. Four kinds of schema gave
replies that did not fit them: overlapping `oneOf`, `-0` below an exclusive zero, listed integers beyond 2^53, and tools whose parameters are no
object. An owner that had not checked a request also compiled its grammar in the pass loop, which paused other streams for up to 1.5 s.
