# 750: Node's SDK got the first log probability twice

**Found by** an independent check of the clients.

**How it showed.** `chat.completions.stream()` gave 6 entries for 5 tokens.

**Cause.** That helper counts those of every choice's first chunk twice. OpenAI's first chunk is empty, and ours was so only for later choices.

**Fix.** With `logprobs`, every choice opens as at OpenAI, with a chunk that has the role, empty content and an empty list of log probabilities. The first token's event then has no role. The stream does not depend on who asks.

**What failed.** The first attempt sent an empty chunk to everyone, and was withdrawn because our own checkers expected one event for each token. They now skip that chunk.
The second sent it to Node's SDK without a role. LangChain.js takes a reply's role from its first chunk, and so lost tool calls whenever `logprobs` was set.
The third sent the role with the first token too, which was bug 1056. The fourth chose by the SDK's headers, so the helper still counted twice if its stream was fetched without them.

**Cost.** A program that asks for `logprobs` gets one more chunk for each choice, and must read the role from it. It has no `id` and no entry in `logprobs.content`.

**Test.** `the_node_sdk_gets_from_each_api_what_generate_gives` runs the helper in both ways. `the_first_chunk_has_the_only_role_and_no_log_probability` checks the chunks.
