# Bug 740: replies ended at tokens that the checkpoint does not name

**Found by** an independent check of models.

**How it showed.** A Gemma's reply ended with `stop` at HTML's `</s>`.

**Cause.** The backend guessed end tokens from their spelling, even in a conversion that lists them.

**Fix.** A new conversion says that its list is complete. Earlier ones keep their text until the model is changed; see [the design](../publishers-libraries.md).

**Cost, and what is left.** A standard GGUF file is still judged by spelling. llama.cpp's logs, in its pull request 21760, show it overriding the same token. Changing that would change the file's fingerprint, and strand running replies at the upgrade. A newly converted Gemma has another vocabulary fingerprint than such a file, so its draft model must be converted too.

Two other designs were weighed for standard files, and not built. Keeping the old fingerprints while changing the text would let old and new gateways spell one committed token in two ways. Choosing the reading by the ledger's recorded fingerprint fails for an empty anchor and for every terminal, since they load the model before they can ask.

Two more were weighed later, and not built either.

- **A reading for each stream**, chosen once ledger version 21 is in force. No stored reply has the token, so those would be safe. But the merging of end tokens, the tokenizer and the grammars' token trie each exist once for a model, and each would need both readings.
- **A corrected copy of the file**, made by `init` and `draftmesh model`. An anchor that is started by hand must still read the original as before, and so must `draftmesh generate`. One path would then give two texts, and the oracle would disagree with a cluster that was set up from the same file.

**One cure was built, and undone.** It guessed only among the tokens that the file types as control tokens, which is one line. We gave SmolLM2-135M's GGUF file an ordinary added token that is spelt like an end token, and served it with three anchors of 0.2.0.
One was then stopped and started with the cure. It exited with "refused by the other anchors: this one has another model fingerprint", while the same anchor without the cure served. So a cluster with a Gemma's GGUF file could not be upgraded one server at a time.
Refusing such a file was not built, since Gemma's published files must load.

llama.cpp's `src/llama-vocab.cpp` also ends a reply at `</s>` whatever its type, unless the vocabulary has Gemma 4's `<|tool_response>`. So a Gemma 3's GGUF file stops at that tag there too. To get the text of `transformers`, give the model's name or folder, which is converted.

**Test.** `a_token_that_ends_another_familys_replies_does_not_end_this_models`, in `hub`. `a_tag_that_is_not_special_is_text_in_a_file_that_does_not_list_its_end_tokens` is expected to fail.
