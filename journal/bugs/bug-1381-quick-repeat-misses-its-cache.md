# Bug 1381: a prompt that was repeated at once went to another anchor

**Found by** an independent check of the fixes in 0.4.

**How it showed.** Three anchors with the stand-in model got a prompt of about 305 tokens with a reply of one token, and then at once the same prompt again. In 23 of 24 tries the second
request ran on another anchor, and found 0 or 64 tokens cached. After a pause of 0.3 s it always found its prompt. A program that sends a tool's result straight back would lose its cache in the same way.

**Cause.** An anchor's estimate counts the prompts that it was given lately, which fade in about a second, and the part of the new prompt that it lacks. The index of caches sees only whole chunks of 64 tokens.
So the first anchor was charged nearly 305 tokens for the first request and 49 for the second, while any other was charged just 305.

**Fix.** An anchor that has less of the prompt than another is charged one more chunk. That is more than the index can miss, so a prompt's own prefill can no longer outweigh its cache.

| other option | why not |
|---|---|
| Count no recent prefill on an anchor that has no streams | It would not help under load, and requests that come one at a time would all go to the same anchor. |
| Count only whole chunks of recent prompts | That would change the estimate for every request, including those that no anchor has cached. |

**Cost.** A cached prefix now draws a request a little more strongly, by as much as two short streams add to a pass.

**Test.** `a_request_that_follows_a_short_reply_at_once_goes_where_that_prompt_is_cached` in `ledger`.
