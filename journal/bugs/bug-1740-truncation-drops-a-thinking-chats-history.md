# Bug 1740: truncation dropped a thinking model's whole history

**Found by** an independent check of templates and of the API.

**How it showed.** A chat that just passed the context lost all of its 22 earlier messages, if most of it was reasoning. An agent lost every step but the last, at every turn. A template that removes `<think>` from earlier turns had the opposite error, and lost far more than half too.

**Cause.** Cuts were chosen by an estimate that left reasoning out. The history then seemed to fit, so only the last cut was tried.

**Rule and fix.** The estimate only spaces the steps. A binary search over rendered prompts finds the first step that fits. If that step drops more than half of the room, it is divided at the cut whose number is divisible by the highest power of two, which stays the same as the chat grows, so later turns still find their prefix in the cache.
`/tokenize` and `count_tokens`, which ignored `truncation`, now use the same prompt.

**Options that lost.** Counting reasoning in the estimate would have made the steps tiny for templates that hide it, and nearly every turn would have missed the cache. Measuring every step by rendering takes hundreds of renderings for a long chat.

**Cost.** A truncated chat is usually rendered once more than before. Where the estimate is wrong, the number of renderings grows with the logarithm of the number of messages, and a step drops between a quarter and a half of the room.

**Tests.** `at_most_half_of_the_rendered_history_goes_and_most_turns_keep_their_prefix` and `a_chat_that_asks_for_truncation_is_counted_as_the_model_would_read_it`.
