# 750: Node's SDK got the first log probability twice

**Found by** an independent check of the clients.

**How it showed.** `chat.completions.stream()` gave 6 entries for 5 tokens.

**Cause.** That helper counts those of every choice's first chunk twice. OpenAI's first chunk is empty, and ours was so only for later choices.

**Fix.** The first choice also opens with an empty chunk if the request has the header that the SDK's helpers send. The first attempt sent it to everyone, but the manual promises one event for each token, and our own checkers rely on that.

**Cost.** None. The helper still counts twice if a relay drops that header, or if it is fed through `fromReadableStream`.

**Test.** `an_sdks_helper_gets_no_log_probability_in_a_first_chunk_and_others_get_only_tokens`

**Still open.** Without that header, the first chunk has a log probability, which the helper counts twice. `an_sdks_helper_gets_no_log_probability_in_a_first_chunk_although_its_header_is_dropped` shows it, and is expected to fail. It checks the chunk, and does not run the helper. The test above requires the opposite of such a request, so a fix must change the promise of one event for each token.

Sending the empty chunk to every request from Node's SDK was tried, and undone. An independent check found that LangChain.js takes a reply's role from its first chunk, and so lost tool calls whenever `logprobs` was set.
