# Bug 770: terminals never hear of added anchors

**Found by** an independent check of the terminals.

**How it showed.** The anchors were replaced one by one, and 5 of 15 terminals were left with only dead addresses.

**Cause.** An anchor listed the others only when a peer joined, and a paused or refused terminal was told nothing.

**Fix.** An anchor repeats its `Welcome` whenever a new address becomes available, which earlier terminals understand too. It also lists the anchors at the start of any connection that asks, and all of a terminal's connections share one address book.

**Cost.** One small message for each connection. A paused terminal of an earlier release still learns nothing.

**Test.** `joined_and_paused_terminals_keep_the_address_of_a_server_that_is_added`.
