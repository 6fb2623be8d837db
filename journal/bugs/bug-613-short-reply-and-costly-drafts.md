# Bug 613 (open): drafts that turn costly slow a reply that ends early

It continues [bug 71](bug-71-short-replies.md).

**Another attempt.** Ten times the price of peers' drafts had to fit in what every stream had earned, with no loan. Unlike earlier attempts, this one also counted the relief, and a fifth of each stream's wait for its first token.
These are rehearsals of one anchor with 133 clients, 200 peers, hidden lengths and one seed.

| | TPOT at p50, ms | at p99, ms |
|---|---|---|
| no drafts | 45.6 | 47.4 |
| the anchor's own drafts, and no peers | 35.7 | 36.8 |
| with peers too, as now | 30.9 | 34.5 |
| with peers too, under that rule | 35.4 | 37.9 |

With the default policy, peers would then gain nothing at the peak, so the rule was not kept. [No rule can allow much more](../costly-drafts.md#what-no-scheduler-can-do-and-still-draft) and keep the limit.

**Test.** `drafts_that_took_ten_times_as_long_would_keep_promise_4_for_a_reply_that_ends_early` is expected to fail.
