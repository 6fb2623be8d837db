# Bug 633: honest peers were quarantined for being late

**How it showed.** In runs with real peers, about 5% were quarantined each minute. [Three causes were mended](../tracing-real-peers.md#why-honest-peers-were-quarantined). The other case that was traced had been late for six passes.

**Cause.** A few late passes were conclusive evidence of failure, however long the peer had served.

**Fix.** Each timely right token earns 50 ms of grace, up to 10 s. Every verdict of lateness or silence is paid from that first. The evidence still lowers the peer's worth, so its stream finds another.
A doubted peer gets no job and so could never clear itself, which is why that evidence fades while it is idle. Wrong tokens are never excused.

**Cost.** A hostile peer that drafts 110 tokens well can give one stream nothing without a quarantine. The rate among real peers has not been measured again.

**Test.** `a_peer_that_has_long_been_right_is_not_quarantined_for_a_short_spell_of_late_drafts` and `a_good_peer_may_be_late_or_silent_for_seconds_again_and_again_but_not_for_ever`.
