# 750: Node's SDK got the first log probability twice

**Found by** an independent check of the clients.

**How it showed.** `chat.completions.stream()` gave 6 entries for 5 tokens.

**Cause.** That helper counts those of every choice's first chunk twice. OpenAI's first chunk is empty, and ours was so only for later choices.

**Fix.** Every choice opens with a chunk that has no token, if the request is from Node's SDK or from an SDK's helper. For Node's SDK it has the role, empty content and an empty list of log probabilities.
That covers `fromReadableStream`, which is fed by a plain request. The first token's event then has no role, as with OpenAI.

**What failed.** The first attempt sent an empty chunk to everyone, but the manual promises one event for each token, and our own checkers rely on that.
The second sent it to Node's SDK without a role. LangChain.js takes a reply's role from its first chunk, and so lost tool calls whenever `logprobs` was set.
The third sent the role with the first token too, which was bug 1056.

**Cost.** A program that reads chunks with Node's SDK, and asks for `logprobs`, gets one more than from 0.2.0. It has no `id` and no entry in `logprobs.content`.

**Test.** `the_node_sdk_gets_from_each_api_what_generate_gives` runs the helper in both ways. `every_sdk_gets_the_role_in_its_first_chunk_and_in_no_other` checks the chunks.
Against real processes, `fromReadableStream` gave 6 entries for 5 tokens with 0.2.0 and 5 with the fix, and LangChain.js got its tool call from both.

**Still open.** The helper counts twice if its stream was fetched without the SDK's headers. `an_sdks_helper_gets_no_log_probability_in_a_first_chunk_although_its_header_is_dropped` is expected to fail.
No one stream suits every unknown client. Node's helper needs a chunk before the first token's, and LangChain.js needs the role in it. The manual promises the role with the first token, and Python's helper joins two roles into one word.
