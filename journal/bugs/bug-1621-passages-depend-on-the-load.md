# Bug 1621: a question's passages depend on the load (open)

**Found by** an independent check of the manual against the code.

**How it shows.** While keys use the embedding model, a patron's question can get other passages, and so another reply, than on an idle gateway.

**Cause.** The question queues behind a text of every other account, and is searched for by its words alone if that takes over 300 ms.

**Cure to try.** Embed questions ahead of other texts, and at the usual priority.

**Test.** `a_question_gets_the_same_passages_while_keys_use_the_embedding_model`, expected to fail.
