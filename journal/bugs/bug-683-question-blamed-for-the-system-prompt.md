# Bug 683: the chat page blamed the question for an overlong system prompt

**Found by** a review of the chat page before release 0.2.

**Cause.** The refusal did not say which message was too long, so the page guessed from the question's length.

**Fix.** An anchor that refuses a chat for its length also measures the system prompt with a question of one character, and says so if that does not fit. The page's guess is gone.

**Cost.** A refused chat's system prompt is tokenized twice. An anchor of 0.2.0 does not say so, and until it is upgraded the page can blame a short question too.

**Test.** `a longer question is not blamed for an overlong system prompt`, in `browser/typing.test.js`.
