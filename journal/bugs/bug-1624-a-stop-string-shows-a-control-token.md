# Bug 1624: a stop string showed a control token

**Found by** an independent check of the API.

**How it showed.** A stop string that spelt a control token put that spelling into the answer if the rest did not follow, and into an echoed prompt of token ids. What a stop string had before an end token was not cut. Granite's `<|tool_call|>` and Ministral's `[THINK]` never matched, since they have other texts.

**Cause.** The token was given its spelling as its text, so that the matcher needed to know of nothing but text.

**Rule and fix.** A spelling is matched and never shown. Such a token's bytes now hold its spellings and its text, between separators, so the ledger stores and delivers them as before. The matcher follows every stop string that has begun, and a token may continue one by either.
Replies that began under version 2 of prompts have no separators, and keep their text.

**Options that lost.** Removing the spelling from the text after a failed match would let a short stop string, such as `<`, match inside it.

**Cost.** None for a request that spells no control token.

**Tests.** `a_control_token_is_matched_by_its_spelling_and_never_shows_it`, `a_control_token_that_has_another_text_is_matched_by_either` and `a_stop_string_cuts_what_it_has_before_an_end_token`.
