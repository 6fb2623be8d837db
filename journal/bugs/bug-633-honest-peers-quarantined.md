# Bug 633 (open): honest peers are quarantined

Honest real peers are still quarantined at times for sending no usable drafts: about 5% of them a minute at 8 and 32 streams, and a lone stream's one peer about once a minute. Each is then out of use for some seconds. It was listed as a known issue of 0.2.

[Three causes were mended](../tracing-real-peers.md#why-honest-peers-were-quarantined). The one other case that was traced had been late for six passes in a row. No fix has been tried since it was listed.

**Test.** `a_peer_that_has_long_been_right_is_not_quarantined_for_a_short_spell_of_late_drafts` is expected to fail. It shows that cause, with eight late drafts, and not the rate on real peers.
