# 749: a request for 16-bit vectors got 32-bit ones

**Found by** an independent check of requests against other servers' definitions.

**How it showed.** vLLM's `embed_dtype: "float16"` and `endianness: "big"` got 200 and little-endian 32-bit floats, which such a client decodes as nonsense. `truncation_side`, `use_activation` and `output_dimension` were ignored too.

**Cause.** `IN_EMBEDDINGS` listed only seven of other servers' fields.

**Fix.** It now lists what changes the text that is read, the vector, or how its numbers are written. Each is accepted only at a value that describes our vectors.
Refusing every unknown field was rejected, since the manual says that those are ignored, and proxies add their own.

**Cost.** A client that sent `input_type` or `task`, with no effect, now gets 400 and must leave it out.

**Test.** `another_servers_setting_is_accepted_only_at_the_value_that_describes_these_vectors`
