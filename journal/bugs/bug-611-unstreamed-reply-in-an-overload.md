# Bug 611 (open): an unstreamed reply takes over 90 s in an overload

On a crowded machine, an unstreamed reply under overload can take 96 s, against a limit of 90. It was listed as a known issue of 0.2.

Three anchors admit 600 streams [however slow their passes are](../least-speed.md). For replies that are too long at any load, see [bug 253](bug-253-long-unstreamed-replies.md).

**Why there is no fix.** At three times the reference cost, a pass takes 66 ms and 0.19 ms more for each stream. So 1,000 tokens in 90 s allow 126 streams on an anchor, where 200 are promised to be admitted.
Favouring unstreamed replies cannot help if all are unstreamed. From 4.1 times the cost, even a lone reply is too slow.

**Test.** `on_slowed_anchors_an_ordinary_reply_that_is_admitted_in_an_overload_ends_within_90_s` is expected to fail. At three times the usual cost, its speed over 5 s of simulated time comes to 104 s for 1,000 tokens.
