# Bug 942: a chat that opened with the assistant's greeting got 400

**Found by** an independent check of the APIs, before any release had it.

**How it showed.** Gemma 3's template refused the chat, and some of Mistral's refused a history with an empty reply.

**Cause.** The fix of bug 666 kept the assistant's turns, but had no shape for a leading or an empty one.

**Fix.** After a second refusal, empty replies are left out, and an empty turn of the user's goes before a greeting. After a third, the user's empty turns become `...`. Joining the greeting to the question would bring back bug 666.

K2 Horizon's template refuses any turn of the assistant's that has no field for its reasoning. So each shape that is refused is tried again with an empty `reasoning_content`, which is true of a chat whose reasoning was dropped.

**Cost.** A refused chat is rendered up to ten times.

**Test.** `greetings_and_empty_turns_are_served_by_a_template_that_refuses_both` and `a_template_that_demands_a_replys_reasoning_is_given_an_empty_one`, in `chat-template`. The test of bug 666 expected the refusal, and now expects the exact prompt.
