# Bug 1722: a repeated prompt ended a terminal with a recurrent drafter

**Found by** an independent check of the engine with real models.

**How it showed.** A caller sent one prompt twice, whose last word began where one of the drafter's spans ended. The terminal aborted with "a recurrent state cannot be rewound".

**Cause.** The terminal cut its text back to exactly the tokens that were folded into a state, and then ran only draft tokens. After every pass the cache is settled up to the token before the last, so that the last can be run again. This state was already one token further, which an assertion forbade.

**Rule.** Settling only saves later work, so it does nothing when a state is already far enough.

**Fix.** The check is in the cache, so it also covers the other ways there: a team's branch, tokens that a schema forces, a text that is cut back at a failover, and an anchor's own drafts. If the last token is wanted later, the drafter goes on from the span's start, as it always did. The assertion still guards each state that a pass reads.

**Cost.** One lookup for each text in a pass of a recurrent model.

**Test.** `a_recurrent_one_drafts_after_a_text_that_is_cut_back_to_where_its_state_stands`.
