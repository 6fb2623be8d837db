# Bug 1961: a count of tokens left out the operator's system prompt

**Found by** an independent check of the API.

**How it showed.** With `X-Draftmesh-Assistant: 1`, `/tokenize` and `count_tokens` gave 10 tokens for a chat of which the model read 155.

**Cause.** The system prompt and the passages were added only as a stream was opened.

**Rule and fix.** A count is of the prompt that the model would read. Both routes now add them by the same functions.

**Options that lost.** Refusing the header on those routes would break a client that sends it with every request.

**Cost.** Such a count searches the documents, as a question does.

**Test.** `a_chat_for_the_pages_assistant_is_counted_with_its_system_prompt`.
