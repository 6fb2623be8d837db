# Bugs 1200 to 1202: a template was not given the whole message

**Found by** an independent check against `transformers`.

**How it showed.** Reasoning was dropped within a round of tool calls (1200), a template that writes `message.name` got none (1201), and a last turn of the assistant's was closed, so the model repeated it (1202).

**Cause.** A `Message` had no place for these, and its encoding is frozen, since stored replies are found by a digest of it.

**Fix.** Under [version 2 of prompts](../recorded-settings.md), names, reasoning and whether the last turn is open travel beside the encoding, in a message of link version 16. A continued prompt is cut at a
sentinel, as `transformers` does. Two speakers who differ only by name are refused only if the prompt does not show their names, so that check has moved from the gateway to the tokenizer.

**Options that lost.** Adding the fields to the digest would make a repeat through a gateway of 0.3.0 another request. Refusing every last turn of the assistant's would break agents that hand a chat on.

**Cost, and what is left.** A stored response kept its input without reasoning, which was [bug 1311](bug-1311-chain-loses-its-reasoning.md).
A client that wants a new turn after the assistant's must now say so.

**Tests.** `templates/messages.rs` in `chat-template`, `api/chat_details.rs` in `gateway`, and `an_open_last_turn_is_continued_from_version_2_of_prompts` in `stand-in`.

**Two faults that an independent check found in this.** Two requests with one `Idempotency-Key` that differed only in these parts counted as one. Under version 2 a request's digest now ends in a mark and four bytes of its details.
If only one of two digests has the mark, their first halves are compared, so a repeat across the upgrade and a resume, which sends no details, still find their stream.
Version 2 also came into force beside a gateway of 0.3.0, so the text depended on the gateway. An anchor now prefers 0.3.0's settings for as long as such a gateway is linked to it.
The tests are `a_request_that_differs_only_in_a_name_is_no_repeat` and `a_repeat_finds_its_stream_across_a_change_of_the_version_of_prompts`.
