# Bug 665: a byte with no token was dropped from the prompt

**Found by** earlier work, which listed it as a known issue.

**How it showed.** SmolLM2 never saw a few control characters, and the caller was not told.

**Cause.** The tokenizer skips what it cannot spell, as `tokenizers` does.

**Fix.** A chat or a text with such a character gets 400, which names the code point. The fingerprint's fixed chats are exempt, so every model that loaded still does.

**Cost, and what is left.** A request that used to be answered without that character is now refused.

**Test.** `a_character_with_no_token_is_refused_in_a_callers_text_but_not_in_the_fingerprints_chats`, in `hub`.
