# Fuzzing

Four libFuzzer targets in `fuzz/` cover what strangers can send. They are outside the workspace's build, and `scripts/test`
checks only that they compile.

    scripts/fuzz              # each target for a minute
    scripts/fuzz 600 schema   # one target for ten minutes

An input fails if it causes a panic, takes over 10 s, or takes the process past 1 GiB. Grammars run in the sandbox, as they do in a
node, so a costly schema must be refused or ended within those limits.

| target | input | goes through | must hold |
|---|---|---|---|
| `http` | a connection's bytes, or a body for all three APIs | hyper, the router, the quotas, the parser, the tokenizer and sampler, the reply's writer | no panic; `/health` is 200 afterwards |
| `schema` | a tree of JSON Schema keywords, which can repeat and nest its parts | the trial, the sandbox and a whole reply | a finished reply is JSON; a new owner gets the same mask |
| `from_peer` | peers' raw, damaged and honest drafts, among passes, hand-overs and reconnections | the decoder, the engine, the stand-in | no panic; every token is `generate`'s |
| `to_peer` | an anchor's raw and sound jobs, among a peer's steps | the decoder, `Drafting`, the draft model | no panic; every draft is within the protocol's bounds |

Random bytes would never pass an audition, so `from_peer` starts with one peer that has, and can aim a message at that
peer's job and version. WebSocket framing and the hello are not fuzzed; `crates/anchor/tests/peers.rs` tests them.

## Runs
One process for 60 s, and then, at aa32e5a, two processes for 240 s on the corpus that it left.

| target | inputs in all | edges covered | found |
|---|---|---|---|
| `http` | 632,000 | 9,450 | nothing |
| `from_peer` | 746,000 | 1,985 | nothing |
| `to_peer` | 1,820,000 | 1,069 | nothing |

These are short runs, and their inputs stayed small: under 500 bytes, 600 bytes and 2 KB. They say little about long
bodies or large trees.

### Before the release
At 1e96f2e, for eight minutes from no corpus but `http`'s eight seeds. Each target's processes shared a corpus, and one of them ran
with `-len_control=0`, so that its inputs were long from the start.

| target | processes | inputs in all | edges covered | longest input kept | found |
|---|---|---|---|---|---|
| `http` | 3 | 1,188,000 | 12,307 | 8 KB | nothing |
| `from_peer` | 3 | 1,508,000 | 2,325 | 4 KB | nothing |
| `to_peer` | 2 | 7,518,000 | 1,115 | 15 KB | nothing |

Until then `http` sent bodies only to Chat Completions, and its anchors answered no errand, so it could never have read a response again.
To see what it reaches now, the 11,000 inputs that it kept were replayed through a gateway that printed each route and status:

| route | served | 400 | 429 |
|---|---|---|---|
| `POST /v1/chat/completions` | 143 | 3,863 | 0 |
| `POST /v1/completions` | 558 | 4,055 | 76 |
| `POST /v1/responses` | 3,439 | 6,171 | 499 |
| `GET /v1/responses/ID` | 3,089 | 146 | 0 |
| `POST /v1/responses/ID/cancel` | 1,220 | 0 | 0 |
| `DELETE /v1/responses/ID` | 813 | 0 | 0 |
| `DELETE /v1/completions` | 101 | 14 | 19 |

A body near the limit of 512 KiB is still beyond these runs, and so is more than one connection at a time.

On the release's code each target ran for seven minutes on 8 cores: 3.2 million inputs for `http`, 6.7 million for `from_peer` and 24 million for
`to_peer`. Nothing was found.

`schema` was added with the sandbox. Seven processes ran it for 200 s, on 27,000 inputs in all, and found nothing. Each stayed near 40 MB. It is
slow because many of its schemas use up a whole trial. The fuzzer gets no coverage from llguidance, which runs in another process, and no bug has been planted for this target.

## Can they find anything?
One bug was planted for each, and each target started again with no corpus but the four seeds that `http` then had.

| planted | found after |
|---|---|
| the gateway divides by zero for a reply of one token | 2 inputs |
| a peer extends a path beyond the protocol's depth | 33,000 inputs, 1 s |
| the engine admits tokens up to twice the vocabulary's size | 227,000 inputs, 85 s |

The last needs a trusted peer's bad token to win a place in a pass, so `from_peer` does reach the model, but slowly.
Give it the most time.
