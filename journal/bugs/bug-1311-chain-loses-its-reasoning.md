# Bug 1311: a chain of responses lost its earlier reasoning

**How it showed.** With `previous_response_id`, the template was given only the last response's reasoning. A thinking model that made several rounds of tool calls therefore got another prompt than it would from a client that sent the whole conversation.

**Cause.** A response's label stores its input in the frozen encoding of a `Message`, which leaves reasoning out.

**Fix.** If the input has any reasoning, a list of it follows the rest of the label. Release 0.3 stops reading before that list, and a label without it is unchanged. The ledger's digest of a request covers the label, so a repeat
through a gateway of the other release is first refused as a conflict. The gateway then compares the requests as they were sent, as it already did, and answers it.

**Options that lost.** Reading every earlier response again costs a read for each turn, and fails once one of them has been deleted. Counting the stored reasoning toward the refusal at 1 MiB would end chains that work in 0.3, although most
templates never show that reasoning.

**Cost.** A stored response uses more of its key's storage. If a conversation would pass 1 MiB, its oldest reasoning is left out. A turn that a gateway of 0.3 stored has no earlier reasoning.

**Tests.** `a_chain_of_responses_keeps_the_reasoning_of_every_turn` and `a_chain_that_only_its_reasoning_makes_too_long_loses_the_oldest_reasoning`.

**An independent reading** found `a_conversation_reaches_the_anchor_exactly_as_it_does_from_chat_completions` stricter than before. Its assertions are unchanged. The scripted anchor used to drop a chat's details, so the two requests compared equal although only one had reasoning. Both now have it, and it is compared.
