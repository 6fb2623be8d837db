# Bug 1718: a patron could remove or override the system prompt

**Found by** an independent check of the guards against bad input.

**How it showed.** With a template like Mistral 7B's, a patron who ended a chat with a reply of its own got a prompt with no system prompt. With one like Ministral 3's, two questions in a row made the system prompt a part of the patron's own turn. With one like TinyLlama's, a made-up reply could spell `<|system|>`.

**Cause.** Only the request was checked, and never the prompt that came out. The one remedy for any refusal by a template was to make every system message the user's. The assistant's turns were trusted, although a patron writes them.

**Rule and fix.** Every message is in the prompt under its role, or the chat is refused. [Whole chats](../whole-chats.md) describes the check and the changes of shape. The system prompt joins a question only if the model has no other place for it.
The assistant's turns can no longer spell a speaker's tag, for any caller.

**Options that lost.** Guarding only patrons' chats needed a flag that `/tokenize` does not have, and would have let a model that is talked into writing `<|system|>` forge a turn in an application's next request. Guarding every tag in a reply would have put a space into `<code>`, which SmolLM3's template mentions, and the model would have copied that.

**Cost.** One more rendering for each chat.

**Tests.** `a_continued_reply_has_the_system_prompt_of_a_template_that_writes_it_into_the_last_question`, `the_system_prompt_keeps_its_role_when_the_speakers_do_not_alternate` and `only_a_system_message_can_spell_a_speakers_tag`.
