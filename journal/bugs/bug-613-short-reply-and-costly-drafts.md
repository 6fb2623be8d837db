# Bug 613 (open): drafts that turn costly slow a reply that ends early

It continues [bug 71](bug-71-short-replies.md).

**Test.** `drafts_that_took_ten_times_as_long_would_keep_promise_4_for_a_reply_that_ends_early` is expected to fail.
