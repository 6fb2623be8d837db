# Bug 609 (open): a recovery that is forced at once pauses replies for too long

It continues [bug 75](bug-75-long-pause-after-forced-recovery.md).

**Test.** `after_a_recovery_that_is_forced_at_once_replies_go_on_in_time` is expected to fail. It shows only the prefill's part, since simulated time charges nothing for reading a snapshot. It takes 8.7 s against 7.5 with a quarter more text than usual. The usual text took 6.8 s.

**Why there is no fix.** After a power cut no KV block is left, and an operator may order the recovery at any moment. The test's 424 replies have 254,000 tokens, and two anchors prefill at most 16,000 a second each.
That takes 7.9 s of the 7.5 that the command leaves. Reading the snapshot faster would help some orders, but not one that comes at once. Delaying the order would only hide the same wait in the outage.
