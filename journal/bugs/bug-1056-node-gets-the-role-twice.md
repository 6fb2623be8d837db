# Bug 1056: Node's SDK got a reply's role twice

## How it showed
An independent check of the fix of bug 750 ran a common way of joining chunks, with `logprobs`. The role became `assistantassistant`, and the next turn got 400.

## Cause
Both the opening chunk and the first token's event had the role.

## Fix
Whichever comes first has it, as with OpenAI. A Node program that asks for `logprobs` must therefore read the role from the opening chunk.

## Test
`the_first_chunk_has_the_only_role_and_no_log_probability`
