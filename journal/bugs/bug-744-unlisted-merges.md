# Bug 744: the tokenizer made merges that are not listed

**Found by** an independent check of models.

**How it showed.** With the merges `b c`, `a b` and `ab c`, the text `abc` became one token instead of two.

**Cause.** Any two neighbours that spell a token were merged, and `ignore_merges` was not read.

**Fix.** A conversion records the pairs, and the `tokenizers` library, which `transformers` itself uses, merges them. Refusing a vocabulary with unreachable tokens was the alternative, but padded vocabularies have those. The refusal of merges that are out of order is gone, since they now work.

**Cost, and what is left.** Standard GGUF files and earlier conversions are as before.

**Test.** `only_the_listed_pairs_are_merged_and_in_their_order`, in `hub`.

**Still open.** A standard GGUF file's tokenizer merges pairs that the file does not list. `only_the_pairs_that_a_standard_file_lists_are_merged` shows it, and is expected to fail.
