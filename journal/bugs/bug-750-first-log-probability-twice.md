# 750: Node's SDK got the first log probability twice

**Found by** an independent check of the clients.

**How it showed.** `chat.completions.stream()` gave 6 entries for 5 tokens.

**Cause.** That helper counts those of every choice's first chunk twice. OpenAI's first chunk is empty, and ours was so only for later choices.

**Fix.** The first choice also opens with an empty chunk if the request has the header that the SDK's helpers send. The first attempt sent it to everyone, but the manual promises one event for each token, and our own checkers rely on that.

A stream from a plain `create` can reach that helper too, through `toReadableStream` and `fromReadableStream`. So every request from Node's SDK now gets the empty chunk. It has an empty list of log probabilities, as OpenAI's has, so that a loop over each chunk's list still works.

**Cost.** A Node program that asks for `logprobs` sees one more chunk. A relay that hides which SDK is asking gets none, and the helper's own fault then shows.

**Tests.** `an_sdks_helper_gets_no_log_probability_in_a_first_chunk_and_others_get_only_tokens` and `nodes_sdk_gets_no_log_probability_in_a_first_chunk_that_it_may_pass_to_a_helper`. The second replaces a test that was expected to fail, and that asked the opposite of the first for one and the same request.
