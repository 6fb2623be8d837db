# Bug 615 (open): selective peers slow very short replies

It continues [bug 569](bug-569-selective-peers-slow-short-replies.md).

**Test.** `selective_peers_keep_promise_4_for_very_short_replies_that_end_by_themselves` is expected to fail. It gives 1.32 times at p99, and was the only one of eleven loads to pass the limit. With the same arrival times as without peers it gave 1.37, so the added prompts, which had been blamed, are not the whole cause.
