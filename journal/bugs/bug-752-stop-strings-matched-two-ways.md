# 752: stop strings were matched in two ways

**Found by** independent checks of the core and the clients.

**How it showed.** A stop string with U+FFFD ended the reply, but stayed in the gateway's text. Once, `reasoning_tokens` was one too high beside a stop string that began like the end of `</think>`.

**Cause.** The gateway searched raw bytes, and the anchor decoded text. The gateway also asked the parser whether a token was reasoning while it was keeping text from that parser.

**Fix.** Bytes are decoded in one place, before any search. Whether a token is reasoning takes the withheld text into account. The gateway still withholds text at the same points, since clients resume by event across releases.

**Cost.** None.

**Test.** `events_end_at_the_same_stop_string_as_the_anchor_even_among_broken_characters`, `a_stop_string_that_never_comes_does_not_change_which_tokens_are_reasoning`
