# Drafting for a target with another vocabulary

## The problem
SmolLM3-3B has Llama 3's 128,256 tokens, and no small sibling. SmolLM2's small models have 49,152 others, so they were refused as its drafters. Many targets are in that position.
Below, a *token* is the target's and a *piece* is the drafter's.

## Where the translation lives
| option | why, or why not |
|---|---|
| **The drafter's file carries the target's vocabulary** (chosen) | The protocol, the downloads, the ledger and the anchor's checks stay as they are. The file grows by 2.6 MB. Release 0.3 ignores the new keys, finds another vocabulary, and skips the file. |
| The anchor sends its vocabulary to each peer | This needs a new version of the protocol, and megabytes at each connection. |
| Peers draft pieces, and the anchor translates them | The noise belongs to the target's tokens and positions, so it cannot be added to pieces. Without it [agreement falls by a fifth or more](sampler.md#the-choice-shared-gumbel-noise). |

The price is that `draftmesh draft-model`, which knows only the fingerprint of the anchors' vocabulary, cannot make such a file.

## How it works
**The text** is cut into words, and the drafter's own tokenizer encodes each. Only the last word can still change, so it is run as the start of every path in the tree, and moves into the cache when the next word begins.
A control token becomes the piece of the same spelling, or else a newline, and the target's end tokens become the drafter's. The bytes of an unfinished character become the longest pieces that match.

**The scores.** Each piece's chance goes to the longest token that its text begins with. That misses tokens of several pieces, such as `.\n\n`, `342` and `(list`. So a likely piece is run in a further pass, and its chance is
shared among its continuations. The *gain* of that is estimated as the piece's chance, times the share of longer tokens under Zipf's law. The shared noise is added last, so a request's penalties and grammar apply as usual.

## Agreement
SmolLM3-3B wrote 16 replies of 160 tokens at temperature 0.7: six of prose, three of code and arithmetic, one each in French and Chinese, and five of thinking. The table has the share of those 2,560 tokens
that were the drafter's first choice, with the same noise. Its standard error is about 0.01, but the rows share their texts, so their differences are more exact.

| SmolLM2-135M-Instruct | all | prose | code | thinking | French and Chinese | drafter's passes for each step |
|---|---|---|---|---|---|---|
| no further pass | .524 | .590 | .604 | .502 | .259 | 1.00 |
| up to two, for a gain of 0.55 | .554 | .594 | .727 | .505 | .294 | 1.13 |
| **up to two, for a gain of 0.4** (chosen) | .561 | .600 | .738 | .507 | .309 | 1.19 |
| up to two, for a gain of 0.25 | .566 | .601 | .748 | .507 | .331 | 1.27 |
| up to two, for a gain of 0.1 | .568 | .602 | .750 | .510 | .334 | 1.50 |
| up to three, for a gain of 0.03 | .569 | .604 | .752 | .511 | .334 | 1.82 |
| one, for a gain of 0.1 | .556 | .592 | .733 | .501 | .322 | 1.43 |
| up to two for 0.1, with each token encoded by itself | .562 | .602 | .742 | .499 | .334 | 1.51 |
| up to two for 0.1, with a text's last newlines encoded as if nothing followed | .560 | .596 | .735 | .501 | .338 | 1.50 |
| **SmolLM2-360M-Instruct**, as chosen | .619 | .671 | .804 | .553 | .350 | 1.20 |

As chosen, the right token was among the best four .765 of the time for the 135M, and .813 for the 360M.

The probe is harder. For 200 keys, the 135M was right in .52 of its rounds for SmolLM3 and would pass 180 probes. The 360M was right in .60, and would pass 195.

## Speed
The aim was 1.4 times for one stream. **SmolLM3-3B itself has not been timed on a quiet machine,** because the only one could not download it. A stand-in was timed there: SmolLM2-360M-Instruct,
enlarged to the same 3.1 GB with `--query-copies 2 --kv-copies 2 --neuron-copies 12`. Its drafter was the base SmolLM2-135M with two tokens swapped, so that it was translated.
Each row is one round of `draftmesh bench-real` with one client, over 440 tokens in replies of up to 110. The anchor had eight cores of an AMD EPYC (Zen 3, AVX2).

| drafts | median ms for each token | tokens in a pass | speed-up |
|---|---|---|---|
| none | 40.2 | 1.00 | |
| the anchor's own | 26.4 | 1.94 | 1.52 |
| four peers of four threads, on the same machine | 32.8 | 1.90 | 1.23 |

Expect less from SmolLM3, since the stand-in has nearly its drafter's vocabulary and so needs few further passes. With the real SmolLM3-3B and SmolLM2-135M-Instruct on an overloaded machine, two runs of the anchor's
own drafts gave 1.68 and 1.26 tokens in a pass. One peer gave 1.30 at normal priority, and 1.00 at its usual low one. The checked reply of each run equalled `draftmesh generate`'s.
Those runs' times say nothing: own drafts took 79 and 189 ms for a token, and no drafts took 232 and 154. The 360M has not been timed as a drafter.

`up` and `init` choose the 135M for a large target with no sibling. That rests on the stand-in's times, and on the scheduler, which drafts only when it expects a gain.

## Wrong guesses
- Encoding whole words was expected to matter most. It gains 0.6 points here, and 1.5 with Granite as the target. The further passes gain 3.7, and 13 on code.
- The further passes made things worse for granite-3.1-1b-a400m-instruct, whose tokens are seldom longer than SmolLM2's pieces: .555 with them, and .573 without, on the same questions.
  The longest match took the space of ` return` into the indent before it. A piece that is a space and a word now never joins the one before. That gave .566, and left the 135M's figures for SmolLM3 as they were.
  What remains is mostly a blank line, which Granite writes as two tokens although it has one for it.

## Not tried
The drafter reads the target's chat format, and not its own. SmolLM2 and SmolLM3 share theirs, while Granite's differs. The logits of a further pass are not kept, though the next step often needs the same ones.
