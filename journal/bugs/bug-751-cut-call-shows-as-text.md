# 751: a cut tool call showed as text

**Found by** an independent check of the clients.

**How it showed.** With `tool_choice: required` and `max_tokens: 2`, the content was `<tool`. With the stop string `<`, the reply ended with `stop`.

**Cause.** The parser was not told that only a call could come, so at the end it released the start of the tag as content.

**Fix.** A required call now sets `ReplyFormat::json`, which already meant that there is no free text, and such a reply drops a tag that was cut. No message changes its form. With `auto` and free text, `<tool` may really be text, and is still shown.

**Cost.** A request with both tools and a schema, cut after the one character `[`, loses it if the model's calls begin with `[` too.

**Test.** `a_required_call_that_is_cut_anywhere_shows_no_text_and_ends_with_length`
