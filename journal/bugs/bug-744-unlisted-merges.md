# Bug 744: the tokenizer made merges that are not listed

**Found by** an independent check of models.

**How it showed.** With the merges `b c`, `a b` and `ab c`, the text `abc` became one token instead of two.

**Cause.** Any two neighbours that spell a token were merged, and `ignore_merges` was not read.

**Fix.** A conversion records the pairs, and the `tokenizers` library, which `transformers` itself uses, merges them. Refusing a vocabulary with unreachable tokens was the alternative, but padded vocabularies have those. The refusal of merges that are out of order is gone, since they now work.

A standard byte-level GGUF file lists its pairs too, as a conversion by 0.2.0 does, and they are now followed. A prompt is tokenized once, so old and new anchors can finish each other's replies.

**Cost.** Such a file loads a second tokenizer, which only the fingerprint's samples use. A SentencePiece conversion by 0.2.0 has no pairs, and is merged by score until it is converted again.

**Tests.** `only_the_listed_pairs_are_merged_and_in_their_order` and `only_the_pairs_that_a_standard_file_lists_are_merged`, in `hub`.
