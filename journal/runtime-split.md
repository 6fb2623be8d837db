# One file for each family, and a runtime that walks its layers

## The problem
Adding a family of models meant changing five to eight files in `cpu` and `hub`. Each crate had its own list of families and its own checks of
their sizes, and both recognised Gemma 3 27B by its 62 layers. All of a model's layers had to have the same sizes, which newer families do not.
Reading a vocabulary needed the CPU's kernels, and editing a grammar rebuilt 23 of the 25 crates.

The sampler also took a copied list of `(token, score)` pairs. That is 2 MB for each of Gemma's rows, and a request with a grammar or a penalty copied it again.

## What we chose
**`architecture` describes, `runtime` walks, and `cpu` computes.** A family implements one trait, in one file. A checkpoint's `config.json` is first turned
into GGUF's keys, and those go through the function that describes a file when it is loaded. So each rule about sizes exists once, and a conversion
cannot write a description that the loader refuses. A tensor's shape also has one source, which is its layer's description.

**A family takes the settings that it implements.** A shared list refuses the settings that would change the logits, after the family has removed its own.
A new family therefore lifts a refusal without editing that list, and without lifting it for the others.

**Each layer has its own sizes.** The KV cache keeps the number of heads for each layer, and attention has one plan for each distinct shape of layer.
Before, one plan listed the windows and precisions of all layers.

**`Logits` borrows.** It holds a strided dense row, a bit for each token, and a short list. The stand-in uses only the list. A real model uses the list for
the token that ends a reply, whose score is the highest of all its spellings. A grammar, a ban and `min_p` only clear bits. Penalties, a bias, log
probabilities and `top_p` without `top_k` still make one copy of the tokens that are left.

**`grammar` sits above `model`.** Requests and samplers reach it through the traits `Grammars` and `Grammar`, which a vocabulary provides. Editing it no longer
rebuilds the libraries of the ledger, replication, the gateway, the anchor or the kernels. Their tests are still rebuilt if they use the stand-in.

## What we did not choose
| option | why not |
|---|---|
| `grammar` below `model` | Every crate that uses `model` would still be rebuilt. |
| a trait for backends | There is only one backend, so the trait would be a guess at a second one's needs. |
| `cpu` depending on `architecture` | Editing a family would rebuild the kernels. The cost of avoiding that is two small enums that exist twice, for the activation and for RoPE's pairing. |
| `hub` with no dependency on `cpu` | It needs the rotation to round weights, and the decoders to make a smaller copy. Second copies of those would have to keep the same bits for ever. It reads and writes headers through `gguf`. |
| a family's own hook for its replies | No family needs one yet, since the syntax of reasoning and calls is learnt from the chat template. The first that does should add a method to `Family`. |
| rows of logits that are contiguous | A strip's product writes all its tokens' cells together. Transposing them would be the copy that we meant to remove. |

## What changed for a file
No published model that we know of is affected. A GGUF file with over 1,024 layers is now refused, as such a checkpoint already was. A model other than Gemma 3 is now
refused if it has a `sliding_window_pattern` of 6, as it already was for any other value. A few refusals have new words, because the two sets of checks became one.

## How it was checked
We compared the program of release 0.3.0 with the new one, on 22 models: SmolLM2-135M as a checkpoint and as two standard files, nine tiny checkpoints that cover every
`model_type` of a text model, and a standard and a rotated tiny file of each of the five families. The converted files had the same digests, and the fingerprints were equal.
So was the output of `draftmesh generate`, with log probabilities, for ten requests that cover temperature, `top_k`, `top_p`, `min_p`, penalties, a bias, `ignore_eos` and a schema.

The tests now pin the values that 0.3.0 gave for the tiny models, which this release calls model ids. A property test checks that a masked dense row and a list
with the same scores give the same tokens and log probabilities.

Speed did not change measurably. We timed release 0.3.0 and commit f0cbe795 alternately, five times each, on an otherwise idle 32-core AMD EPYC (Zen 3, AVX2). Both were release builds
of the example `passes`, run on one conversion of SmolLM2-360M-Instruct as `passes MODEL.gguf 8 200 1 1+4 32 32+3 128`. The table gives the median and the range of the five runs.

| streams | before (ms a pass) | after (ms a pass) |
|---|---|---|
| 1 | 6.4 (5.9–6.9) | 6.2 (5.9–8.2) |
| 1, with 4 draft tokens | 9.2 (9.1–10.3) | 8.8 (8.6–12.6) |
| 32 | 24.5 (23.1–30.0) | 25.6 (22.8–27.5) |
| 32, with 3 draft tokens each | 78.3 (74.7–89.9) | 78.4 (75.2–92.1) |
| 128 | 81.3 (78.2–96.5) | 80.8 (78.1–83.5) |

Each run lasts about 2 s, so the noise could hide a change of 5%. The AVX-512 kernels were not timed.
