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

Speed was compared only on a busy machine, with the example `passes` in the dev profile, SmolLM2-135M, 2 threads and 64 tokens of context. The two runs of one program differ by as much
as the programs do, so these figures rule out only a large loss.

| streams | before, first run (ms a pass) | before, second run | after, first run | after, second run |
|---|---|---|---|---|
| 1 | 13.3 | 12.6 | 11.5 | 17.4 |
| 8, with 3 draft tokens each | 44.4 | 43.5 | 37.5 | 47.8 |
| 32 | 41.9 | 48.8 | 37.7 | 40.1 |
