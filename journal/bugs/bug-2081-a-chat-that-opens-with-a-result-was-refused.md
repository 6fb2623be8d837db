# Bug 2081: a chat that opens with a result was refused

**Found by** an independent check of the API, in version 3 of prompts. Release 0.4.0 served it.

**How it showed.** An agent kept only its system prompt and its last calls and results. With Qwen 3.5's template it got 400, "No user query found in messages".

**Cause.** A result that answers no call becomes a user's message in tags. The chat then seemed to be opened by the user, but that template does not count such a message as a question.

**Fix.** If the template still refuses the chat, the step that fills empty questions puts `...` before that result.

**Test.** `a_chat_that_opens_with_a_result_is_given_a_question_if_its_template_wants_one`.
