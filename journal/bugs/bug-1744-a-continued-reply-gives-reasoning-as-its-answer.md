# Bug 1744: a continued reply gave its reasoning as the answer

**Found by** an independent check of the API.

**How it showed.** A client sent back a reply that `max_tokens` had cut inside its reasoning. The next reply's content began with `<think>`. In reverse, continuing an answer that mentioned `<think>` gave the rest as reasoning. With Qwen 3.8, a last message that began with `<think>` had two blocks of reasoning.

**Cause.** Whether a continued reply could think was judged from the message, although the template decides what the model sees of it.

**Rule and fix.** It is read from the end of the rendered prompt, by one function for new and continued turns. An empty block of reasoning that a template puts before a message's own is removed.

**Options that lost.** Treating a message that has only reasoning as empty would throw that reasoning away for templates that show it.

**Cost.** None.

**Tests.** `whether_a_continued_reply_may_think_is_read_from_its_prompt`.
