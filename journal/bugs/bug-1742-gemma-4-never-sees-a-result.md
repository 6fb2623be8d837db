# Bug 1742: Gemma 4 never saw a result that came late

**Found by** an independent check of templates.

**How it showed.** If any message came between a call and its result, the chat got 200 and the result was not in the prompt. With two calls in two messages, the first result was labelled `unknown`.

**Cause.** The template writes only the results that directly follow their call, and nothing checked what it had written.

**Rule and fix.** Results are moved to their calls for Gemma 4, gpt-oss, and any template that would otherwise drop them. What the assistant said while it waited joins the message with the call. A result that answers no call becomes the user's, between tags. See [whole chats](../whole-chats.md).

**Options that lost.** The fallback format shows every result too, but Gemma 4 was not trained on it.

**Cost.** A user's remark that came before the result is shown after it.

**Tests.** `a_late_result_is_moved_to_its_call_in_the_models_own_format` and `every_text_of_any_chat_is_in_its_prompt_once`.
