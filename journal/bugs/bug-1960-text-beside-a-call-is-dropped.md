# Bug 1960: what the assistant said beside a call was dropped

**Found by** giving the published templates many shapes of chat.

**How it showed.** With Llama 3.1, Mistral 7B or Nemo, an earlier message that had both text and a call reached the model as the call alone. gpt-oss lost that text once an answer followed. With tools, Llama 3.1 also showed an opening message of the assistant's as the user's.

**Cause.** Those templates write a message's calls instead of its text, and Llama's takes any first message for the question.

**Rule and fix.** Every text is in the prompt under its role, as [whole chats](../whole-chats.md) describes. The text becomes a message of its own before the call, and a greeting gets an empty question before it.

**Options that lost.** Accepting the loss would leave the model unaware of what it had already told the user.

**Cost.** Mistral's templates refuse two messages of the assistant's in one turn, so such a chat gets the fallback format once the next question comes.

**Test.** `every_text_of_any_chat_is_in_its_prompt_once` and `a_greeting_is_not_shown_as_the_users`.
