# Bug 631: a terminal sends no drafts for a text that is too long for its memory

**Found by** a review of the terminals before the last release.

**How it showed.** The terminal held the job and drafted nothing, so the anchor took it for a failing peer.

**Cause.** The draft model refused any text whose KV cache would pass its limit, and the code above it did not know the limit.

**Fix.** The model says how many tokens it can hold. When a text outgrows that, the peer starts again from a window of half that size, so there is no silence to explain. A message that declines the job would have needed a new version of the peers' protocol.

**Cost.** Such drafts are less accurate than the anchor expects from the whole text, and each new window must be prefilled. Neither was measured.

**Test.** `a_text_that_is_too_long_for_a_peers_memory_is_drafted_from_a_window`.
