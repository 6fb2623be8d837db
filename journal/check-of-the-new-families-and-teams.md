# An independent check of the new families and of teams

This check was made by someone who wrote none of the code. It began at 3597fffd (A), and went on at e1dd3791 (B) and 3abce5d9 (C), all in the dev profile. The earlier release was 8dd34066.
The load average was about 60 to 220 on 32 cores, so no limit on pauses or on speed was judged.

## The promises

| promise | where it is made | result |
|---|---|---|
| Replies equal `generate`'s whatever peers send, and committed tokens, erasures and keys outlast faults, with recurrent state too. | promises.md | kept |
| 0.3 upgrades one server at a time, can go back until the last, and terminals of either release draft for anchors of either. | upgrading.md | kept |
| Existing models keep their conversions and their text. | real-models.md | kept, for SmolLM2 and the stand-in |
| A forced recovery loses nothing that the survivors hold, in a cell or a directory too. | anchors.md | kept |
| An anchor that cannot be called still erases expired text. | CHANGELOG.md | kept |
| No peer sees a private chat or its later turns. | SECURITY.md | kept |
| Neither a message nor `chat_template_kwargs` can forge a turn. | SECURITY.md, api.md | kept |
| `up` keeps the context and the format that it chose. | real-models.md | kept |
| A cluster keeps its format of weights. | real-models.md | **broken at A**, kept at C |
| A drafter of another vocabulary and prompt lookup change no text. | real-models.md, drafting.md | kept |
| Peers that gain under 3% see at most 2% of chats, and teams make replies faster. | scheduler.md, drafting.md | not checked |
| A removed anchor erases its disk only on proof, and a decline applies to one revocation. | anchors.md, CHANGELOG.md | not run |

## Records of clients under faults

Each node had its own network namespace and disk. Clients recorded what they sent and got, and the record was checked against the promises and against `generate`. Every run had a new seed.

| run | commit | faults | streams | tokens | breaches |
|---|---|---|---|---|---|
| control | A | 2 | 730 | 68,794 | 880, as it must |
| control, on three cells | B | 2 | 1,034 | 95,959 | 205, as it must |
| kills, power cuts, and lost or old disks | A | 14 | 2,572 | 245,260 | 0 |
| forced recoveries and gateways' faults | B | 7 | 1,583 | 146,290 | 0 |
| overlapping faults of any kind | B | 15 | 1,695 | 169,722 | 0 |
| short faults in a row, with a witness | C | 74 | 1,705 | 164,267 | 0 |
| three cells, with recoveries of cells and the directory | A | 16 | 2,867 | 278,847 | 0 |
| a blocked port, and then a search of the disks for expired text | B | 1 | 678 | 58,765 | 0 |
| the small hybrid with experts, and six real peers | A | 21 | 675 | 60,451 | 71, from the set-up |
| the dense hybrid, drafting for itself, and six real peers | A | 12 | 415 | 30,353 | 0 |
| the small hybrid with experts, and six real peers | C | 6 | 365 | 23,028 | 0 |
| an upgrade from 0.3, with the stand-in | A | 28 | 4,243 | 398,067 | 0 |
| the same | B | 18 | 3,667 | 339,220 | 0 |
| an upgrade from 0.3, with SmolLM2-135M-Instruct | A | 14 | 121 | 4,228 | 0 |
| the same | C | 13 | 147 | 4,757 | 0 |

In an upgrade, a request was compared with 0.3's `generate` if it was sent before version 22 came into force, and otherwise with the new one's. With the stand-in, the first server also went back to 0.3 once.
In all four, new terminals drafted accepted tokens for anchors of 0.3, and terminals of 0.3 did for new anchors.
Passes of real models were lengthened with `--cost`, so that peers were worth using.

The controls turn `fsync` off, and must fail. The first one lost every ledger at its second power cut, which proves nothing, and was stopped. It was run again with the disks synced after each recovery.
In the first hybrid run, 70 breaches were correct refusals of a `logit_bias` for tokens that the small vocabulary lacks. The other was an anchor that stayed cut off. The machine lacked `nft` when the run began,
so the rig's early firewall faults failed, and it later applied their rules for good. No reply differed in that run.

## Single cases

- **4 bits (A).** SmolLM2-135M-Instruct gave 4-bit `generate`'s tokens and log probabilities after `init`, two invitations, a kill, a restart of all three servers and a `restore`.
- **`up` on earlier data (A, B).** It kept its text, a stored reply and its format. A copy of that model with a limit of 65,536 tokens kept that context on new data, and 8,192 on 0.3's data. Both releases converted it to the same bytes.
- **Forged turns (B).** The small hybrid, SmolLM3-3B and Granite 3.1 each got 124 requests to `/tokenize` that spelt their tokens in messages, tools, results and variables. None gave a control token that its harmless twin lacked.
  Replies with variables equalled `generate`'s, and a repeat with other variables got 422. Tools' definitions and variables can spell a tag such as `<tool_response>`, as a system message can. SECURITY.md names only the latter.
- **Private chats (A, B).** Peers drafted none of 576 private tokens, through later turns and a killed anchor. With one anchor, peers counted no job during 12 private replies, and 25 during 12 open ones.
  With three anchors they counted jobs while they were also moving between anchors, so those could not be told from probes. One of the drafters there had another vocabulary, and all 48 replies equalled `generate`'s.

## What was found

**`draftmesh model` changed a 4-bit cluster to 8 bits without a word,** given the model that it already ran. And after a `model` that changed the format, `backup` and `restore` brought back the format of `init`. Both changed the cluster's text.
0f1d4357 fixed them, and the same steps gave the right text at C. It also found [bugs 1400 and 1401](bugs/bug-1401-a-format-of-weights-was-assumed.md), and bug 1402 in [the known issues](../docs/known-issues.md#lesser-surprises).

## The changed tests

**The comparison of Qwen 3.5 hides no fault, but covers less.** Its checkpoint of four layers was rebuilt, and `transformers` gave the logits that had been recorded for it. Each figure is a distance from those logits, as a share of their length.
The backend ran an F32 copy of the conversion. In the single layers' columns, the other layers' outputs were zero.

| | all four | layer 0 | layer 1 | layer 2, attention | layer 3 |
|---|---|---|---|---|---|
| the backend | 0.042 | 0.019 | 0.022 | 0.020 | 0.026 |
| `transformers`, with activations rounded to 8 bits | 0.045 | 0.019 | 0.022 | 0.017 | 0.027 |
| between those two | 0.021 | under 0.0001 | under 0.0001 | 0.020 | 0.009 |

So rounding alone exceeds the limit of 0.04. One layer's decay given to another moved the logits by 0.24. The conversion itself was off by 0.10, with experts or without, against a limit of 0.09.
The test no longer has two recurrent layers, or one after attention, so it would miss a later mix-up between such layers.

- **The hybrid's failover test is as strict.** The threshold only tells a probe from a chat, and probes are longer in bytes. Every prompt is longer than the new one, and the test still waits for three lies and a rejected draft.
- **`removed_disks.rs` is as strict, for a rule that changed.** A corrupt disk and an accepted loss now keep the disk, where they erased it, and each case asserts that with its exact error. Two new tests accept any restarts.
- **`dropped_entries.rs` replaces a test that was expected to fail, and asks for less than it did.** The write must be restorable from a file, and need not stay in the ledger. The row that says so in promises.md is new. One check of its set-up now looks only at the last write.
- **The exact count of four candidates** became a range in `draft_model.rs`, and "not empty" in `translated.rs`. That is looser, since drafters now offer up to 16.
- **Two tests of the scheduler went with their rule.** Tests of the cap replace them, but none of those is about teams.
- **The simulation and `late_masks.rs` now use only a stand-in that cannot be rewound,** which is stricter on the engine. No existing fault test's seed or limit on time changed.

## What did not run

No test suite ran. Nor did the brief's full size, single faults against the limits on pauses, the timing of bad peers, an upgrade of cells or from 0.2, a removal, or a decline. Ministral 3, gpt-oss and Gemma 4 did not run at all.
SmolLM3 and Granite ran on one anchor with no faults. No drafter was chosen automatically. Nothing showed whether teams formed, and hostile peers met only the stand-in.
