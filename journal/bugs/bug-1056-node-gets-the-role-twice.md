# Bug 1056: Node's SDK got a reply's role twice

## How it showed
An independent check of the fix of bug 750 ran a common way of joining chunks, with `logprobs`. The role became `assistantassistant`, and the next turn got 400.

## Cause
Both the opening chunk and the first token's event had the role.

## Fix
Whichever comes first has it, as with OpenAI. A Node program that asks for `logprobs` must therefore read the role from the opening chunk.

## Test
`every_sdk_gets_the_role_in_its_first_chunk_and_in_no_other`
