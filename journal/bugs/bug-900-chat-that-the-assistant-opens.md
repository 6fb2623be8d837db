# Bug 900: a private chat that the assistant opened reached peers at its first question

An independent check of the clients found it. The first turn was private and had only a system message. The second added the greeting and a question, did not repeat the level, and peers drafted for it.

## Cause
A chat is known by its messages up to the first question. A turn with no question is recorded under an id that all such turns of its caller share, and the chat lost that id with its first question.

## Fix
While the first question after a greeting has no answer, the shared id is looked up too (`protocol/src/serving/chat_identity.rs`). Admitting that turn records the level under the chat's own id.
The lookup takes the place of the one for an earlier release's id, so no message or command changes. Having the gateway look the level up was rejected, since the level is part of a request's digest, and a repeat could then get 422.

## Cost
For a day after one private turn with no question, all of that caller's new chats that begin with a greeting are private.

## Test
`the_first_question_of_a_chat_that_the_assistant_opened_finds_the_record_of_that_opening`.
