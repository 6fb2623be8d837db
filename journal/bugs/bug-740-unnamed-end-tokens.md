# Bug 740: replies ended at tokens that the checkpoint does not name

**Found by** an independent check of models.

**How it showed.** A Gemma's reply ended with `stop` at HTML's `</s>`.

**Cause.** The backend guessed end tokens from their spelling, even in a conversion that lists them.

**Fix.** A new conversion says that its list is complete. Earlier ones keep their text until the model is changed; see [the design](../publishers-libraries.md).

**The first fix left** a standard GGUF file to be judged by spelling. llama.cpp's logs, in its pull request 21760, show it overriding the same token. Changing that would change the file's fingerprint, and strand running replies at the upgrade. A newly converted Gemma has another vocabulary fingerprint than such a file, so its draft model must be converted too.

Two other designs were weighed for standard files, and not built. Keeping the old fingerprints while changing the text would let old and new gateways spell one committed token in two ways. Choosing the reading by the ledger's recorded fingerprint fails for an empty anchor and for every terminal, since they load the model before they can ask.

Two more were weighed later, and not built either.

- **A reading for each stream**, chosen once ledger version 21 is in force. No stored reply has the token, so those would be safe. But the merging of end tokens, the tokenizer and the grammars' token trie each exist once for a model, and each would need both readings.
- **A corrected copy of the file**, made by `init` and `draftmesh model`. An anchor that is started by hand must still read the original as before, and so must `draftmesh generate`. One path would then give two texts, and the oracle would disagree with a cluster that was set up from the same file.

**One cure was built, and undone.** It guessed only among the tokens that the file types as control tokens, which is one line. We gave SmolLM2-135M's GGUF file an ordinary added token that is spelt like an end token, and served it with three anchors of 0.2.0.
One was then stopped and started with the cure. It exited with "refused by the other anchors: this one has another model fingerprint", while the same anchor without the cure served. So a cluster with a Gemma's GGUF file could not be upgraded one server at a time.
Refusing such a file was not built, since Gemma's published files must load.

llama.cpp's `src/llama-vocab.cpp` also ends a reply at `</s>` whatever its type, unless the vocabulary has Gemma 4's `<|tool_response>`. So a Gemma 3's GGUF file stops at that tag there too. To get the text of `transformers`, give the model's name or folder, which is converted.

**The cure.** In a standard file, a token that is not special now ends a reply only if the file names it, or its chat template writes it. That makes an affected file another model, with another id. An anchor loads the corrected
reading first. If its cluster or its disk refuses that, and the file is affected, it restarts with the earlier reading. So an upgrade, an invitation and an empty disk need no setting, new clusters are right, and `draftmesh model` corrects an old one.
The fingerprint by which peers know the vocabulary leaves these tokens out under both readings, so terminals of every release keep drafting. The ledger keys its token tables by a second fingerprint, which has them.

The reading cannot be one of the [settings that change by themselves](../recorded-settings.md), since it changes the logits, and so needs a restart with no reply running.

**Cost.** An old cluster with such a file keeps the bug until its model is changed, and its anchors load the model twice at each start until then. A draft model never proposes the tag.

**Tests.** `a_token_that_ends_another_familys_replies_does_not_end_this_models` and `a_tag_that_is_not_special_is_text_in_a_file_that_does_not_list_its_end_tokens`, in `hub`.
