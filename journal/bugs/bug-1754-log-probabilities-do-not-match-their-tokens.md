# Bug 1754: a completion's log probabilities did not match their tokens

**Found by** an independent check of log probabilities.

**How it showed.** After a control token in an echoed prompt, `text_offset` pointed at that token. With Granite's `<|tool_call|>`, every later offset could be wrong. All parts of characters shared one key in `top_logprobs`, and the token itself was missing there unless it was among the likeliest.

**Cause.** The gateway searched the prompt for each token's text, and a control token has none. Keys were texts that had been decoded with replacement characters.

**Rule and fix.** An echoed prompt's control tokens are delivered with their spellings, as [those of stop strings are](bug-1624-a-stop-string-shows-a-control-token.md). A part of a character is named by its bytes, as OpenAI names it, and the token itself is always listed.

**Options that lost.** Having the anchor send every offset would have needed a new field in the ledger's records.

**Cost.** `top_logprobs` can have one entry more than was asked for. All control tokens still have the same empty text, so only the likeliest other one is listed.

**Tests.** `a_token_is_among_its_alternatives_under_a_key_of_its_own`, `the_text_is_given_back_whole_whatever_the_tokenizer_added_dropped_or_changed` and `the_prompt_comes_first_as_it_was_sent_and_is_neither_stopped_nor_counted_twice`.
