# Bug 942: a chat that opened with the assistant's greeting got 400

**Found by** an independent check of the APIs, before any release had it.

**How it showed.** Gemma 3's template refused the chat, and some of Mistral's refused a history with an empty reply.

**Cause.** The fix of bug 666 kept the assistant's turns, but had no shape for a leading or an empty one.

**Fix.** After a second refusal, empty replies are left out, and an empty turn of the user's goes before a greeting. After a third, the user's empty turns become `...`. Joining the greeting to the question would bring back bug 666.

**Cost, and what is left.** Up to two more renderings of a refused chat. A template that refuses every plain turn of the assistant's, as K2 Horizon's does, still gives 400, where the previous release made one question of the chat.

**Test.** `greetings_and_empty_turns_are_served_by_a_template_that_refuses_both`, in `chat-template`. The test of bug 666 expected the refusal, and now expects the exact prompt.
