# Correcting a model's text without breaking an upgrade

## The problem
Comparisons with `transformers` 5.27 showed that conversions ended replies at the wrong tokens, gave templates the wrong named tokens, and made unlisted merges.
Each cure changes a model's fingerprint. Anchors with different fingerprints do not serve together, and an anchor with a new one may not finish the old one's replies.

## The options
| option | why, or why not |
|---|---|
| Correct the backend for every file | A rolling upgrade would stop at its first server, with SmolLM2 too, whose `<|endoftext|>` is not a listed end token |
| Correct it, but keep the fingerprint | Old and new anchors could then continue one reply in different ways |
| Add keys only to the conversions that need them | Nearly every family needs one, and `--chat-template` may use any named token |
| **New keys in every new conversion, and old conversions are kept** | Chosen |

A file without the new keys runs exactly as before. An installed cluster has its own copy of the file, so an upgrade changes nothing. An anchor that is given a name or a folder
finds the previous release's conversion in its cache, uses it, and logs that. `draftmesh model` converts afresh, since it already lets the running replies finish.

## What it costs
- A cluster keeps the old text until its operator changes the model.
- An anchor that is started by hand, and whose cache is lost in the upgrade, converts afresh and is refused for its fingerprint. It needs a copy of the old file.

## Prompts
A prompt is made once, and the ledger records its tokens. So anchors that make prompts differently can still finish each other's replies, and a correction of templates can apply at once.
The fixed chats of the fingerprint are marked as samples, and are still rendered as before.
