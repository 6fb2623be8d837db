# Bug 1719: users could spell tags that the guard never found

**Found by** an independent check of the guards against bad input.

**How it showed.** If a template built its speakers' tags from their roles, a user's `<|system|>` opened a system turn. A tool's result could spell Qwen3-Coder's `<function=erase>`. A patron could close a passage of the library's documents, and open one of its own.

**Cause.** Tags were looked for only in the template's source, by a pattern that allowed no value. The tags of passages are written by the gateway, so the template's guard never knew of them.

**Rule and fix.** Tags are learnt from rendered samples too, including the start of one that has a value. A passage's tags get a space wherever a patron or a document spells them.

**Options that lost.** Guarding a passage's tags as a template's would have put a space into the real ones, which are a part of the same message.

**Cost.** None that was measured. A template whose speakers are plain words, such as `User:`, still has nothing that could be guarded.

**Tests.** `only_a_system_message_can_spell_a_speakers_tag`, `a_result_cannot_spell_the_start_of_a_call` and `neither_a_patron_nor_a_document_can_open_or_close_a_passage`.
