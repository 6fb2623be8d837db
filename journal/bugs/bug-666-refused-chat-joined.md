# Bug 666: a chat that its template refused was joined into one turn

**Found by** earlier work, which listed it as a known issue.

**How it showed.** With a second system message, the model was shown its own earlier answers as the user's words.

**Cause.** Any refusal led to a single question.

**Fix.** System messages become the user's, and neighbouring turns of one speaker are joined, so the assistant keeps its turns. If the template refuses that too, the caller gets 400 with its reason. Refusing at once was the alternative, but Mistral's older templates refuse every system message, the chat page's included. The fingerprint's chats are [still joined](../publishers-libraries.md#prompts).

**Cost, and what is left.** Such a chat gives other text for its seed than it did. One that the assistant opens may now get 400.

**Test.** `the_assistants_turns_are_never_joined_to_the_users_except_in_a_sample`, in `chat-template`.
