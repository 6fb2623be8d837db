# Bug 1626: Granite is converted less exactly than other models (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** Granite 3.1's first choice differs from that of `transformers` at 7.4% of tokens, and SmolLM3's at 0.7%. [The measurements](../dense-families.md) are of a few chats.

**Cause.** Nearly half of the error comes from the 8-bit KV cache. The rule that keeps half precision for keys with outliers looks at biases and norms, which Granite's keys do not have.

**The cure to try.** Measure more chats, and if they agree, keep this family's cache in half precision. That doubles its size.

**Test.** None. The outliers come from the trained weights, and that model is too large for the tests.
