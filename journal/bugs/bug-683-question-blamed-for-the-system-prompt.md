# Bug 683 (open): the chat page blames the question for an overlong system prompt

The chat page blames the question for an overlong system prompt, unless the first question has at most 100 characters. It was listed as a known issue of 0.2.

The refusal does not tell the page which message was too long, so `adviceOnLength` guesses from the question's length. No fix has been tried since it was listed.

**Test.** `expected to fail: a longer question is not blamed for an overlong system prompt`. It is in `browser/typing.test.js`.
