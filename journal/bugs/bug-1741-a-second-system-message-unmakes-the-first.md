# Bug 1741: a second system message made the first the user's

**Found by** an independent check of templates.

**How it showed.** With Qwen 3.5 to 3.8, `instructions` beside a `developer` message put both into the user's turn. The chat also lost its own format for calls, and its reasoning. The templates of SmolLM3 and Qwen3-VL silently dropped the second message.

**Cause.** Any refusal led straight to the last resort, which was plain turns of user and assistant.

**Rule and fix.** A template that has one place for system messages gets them all there. Each change of shape is tried in the model's own format before the fallback format. See [whole chats](../whole-chats.md).

**Options that lost.** Showing a later system message as the user's, as was done for gpt-oss, keeps its place but not its role. gpt-oss now follows the same rule as the others.

**Cost.** For these models, a new system message in mid-chat changes the start of the prompt, so that turn misses the prefix cache.

**Tests.** `a_template_with_one_place_for_system_messages_gets_them_all_there_and_keeps_its_format`.
