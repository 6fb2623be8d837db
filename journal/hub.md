# Models from the Hugging Face hub

Users have the name of a model, or a folder of safetensors, and draftmesh took only a GGUF file. The demo got its one real model
out of an unrelated Python package. Now `crates/hub` turns a name or a folder into a file before a command starts, and the rest of the
program still sees only files.

## Downloading

| option | why it was or was not chosen |
|---|---|
| the `hf-hub` crate, 1.0 | Its source showed a plain download that starts a partial file again and checks no digest. It always links a Xet client, and its rustls feature brings a second cryptography library. All of that would be in the terminals' program too |
| running `hf download` | It needs Python on every server |
| `ureq`, and the hub's three endpoints | Chosen. The whole change adds seven crates to the build. Resumption and digests are ours, and are tested against a mock hub |

Downloads go into the cache of `huggingface_hub`, with its layout and its locks, so a model that a user already has is only checked.

A name is pinned to the commit that it meant at its first use. Following `main` would need the network at every start, and a push to
the hub would give a restarted anchor another model than its cluster's. The pin is a file of our own, since other programs move the
cache's `refs/main`.

`models/big` could be a mistyped path or a name. It is a path if `models` exists, and so is anything that cannot be a name, such
as `modles/big.gguf`. What is left is asked of the hub, and the error then says that neither a file nor a model was found.

## Converting

The output is a Q8_0 GGUF file, which the backend already loads. `checkpoint` reads the source and knows no format, so another
format needs only another writer. The format is in the file's name, and the writer's version in its folder's.

GGUF has no key for four things that `transformers` does, so a converted file has keys of its own. Other files lack them, and give the
text that they gave before.

| key, after `draftmesh.` | without it |
|---|---|
| `end_token_ids` | an end token of `generation_config.json` with an unusual spelling would not end a reply |
| `normalizes_to_nfc` | Qwen would see a letter and its accent as two characters |
| `adds_space_only_at_start` | Mistral's newer tokenizers would get a space after every special token |
| `adds_bos_to_chats` | a template that writes no beginning-of-text token would get one |

A folder's conversion is found again by its files' sizes and times. Hashing 16 GB at each start would take too long, and the time of
modification alone is not enough, because images and archives set it. The time of the inode's last change is included.

## Checking the families

Only SmolLM2 could be downloaded. Every family is compared with `transformers` 5.17 on a tiny random checkpoint. The tokens must be
equal, and the logits within 4%, as a root mean square.

Gemma first came out 7% off, while the others were 1.4% to 3.6% off. That looked like a wrong conversion, and was not. Rounding the
activations to eight bits inside `transformers` moved its own logits by 10%, because the checkpoint's norms were twice as large as the
others' once Gemma had added one to them. The checkpoint's norms were centred, and the limit was kept. Real mistakes are far larger: on
the first checkpoints, a window one token too long gave 52%, half the RoPE factor 25%, and a wrong `high_freq_factor` for Llama 3 gave 67%.

The tiny tokenizers have each family's steps, but only merges of two characters. No published tokenizer of Llama, Mistral, Qwen or
Gemma has been converted.

## A first look at the demo's pair

The demo's race was run once for each of six questions, with SmolLM2-1.7B as the target and the 135M as the drafter, at 8ee71efb. Each reply had 120 tokens.
The machine was a 32-core AMD EPYC with a load average of about 25, so these are no benchmark. Both sides gave the same text each time.

| question | no drafts, ms a token | with the mesh | speed-up |
|---|--:|--:|--:|
| renewing a book | 33.5 | 32.8 | 1.02 |
| photosynthesis | 33.5 | 27.4 | 1.22 |
| a cover letter | 36.6 | 30.4 | 1.20 |
| saving money | 35.0 | 29.0 | 1.21 |
| a Python function | 29.1 | 16.9 | 1.72 |
| a story | 35.2 | 28.5 | 1.24 |

The mesh's anchors also draft for themselves, and the peers' share of the gain was not separated.
