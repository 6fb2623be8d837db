# Bug 2000: one small schema ended two anchors

**Found by** an independent check of the clients.

**How it showed.** A request of under 300 bytes, which needed no key, had a schema with the key pattern `^$(|){12}`. Each anchor that was offered it overflowed its stack and aborted, and the cluster lost its quorum. So did 4,000 different patterns that each matched one key.

**Cause.** A schema is rewritten before llguidance reads it. A pattern that matches only listed keys is replaced by properties, and each match wrapped the property in one more `allOf`. The value became thousands of levels deep, and copying, printing and dropping it all recurse. That ran in the anchor's own process. It had a bound on bytes, and none on depth.

**Rule.** Whatever rewrites a caller's schema runs in the sandbox.

**Fix.** The worker that tries a grammar now writes it too, in the same call and under the same limits. The anchor sends the schemas as text, and gets back the grammar or the reason for refusing it. That covers every format of tool calls. A key's schemas also go into one flat `allOf`, and a key is listed once for each pattern, so both of those schemas are now served.

The anchor used to write a grammar in order to look up its verdict. Now the cache of verdicts is keyed by the schemas, and holds the grammar. That is a caller's text, which the cache never held before, so each entry is encrypted with a key that is derived from the schemas.

Two steps still read schemas outside the sandbox. One parses them, to refuse what is not JSON. The other sorts a tool's parameters into texts and JSON, for Qwen3-Coder's format. It rewrites nothing, goes no deeper than the parser's 128 levels, and copies at most 256 KiB for a tool.

**Options that lost.** A bound on the depth of this one rewrite would have left the next such fault to be found, as [bug 2001](bug-2001-rewriting-schemas-takes-an-anchors-threads.md) was. Writing the grammar in a call of its own, while the chat is tokenized, would have cost every request a worker, and let costly schemas hold the tokenizer's few threads.

**Cost.** A schema's 0.5 s and 16 MiB now include its rewriting. A schema that is known is no longer rewritten for each request. The cache takes up to 16 MiB.

**Tests.** `a_key_that_patterns_match_in_many_ways_is_served` and `a_cached_grammar_cannot_be_read_without_its_schema`.
