# Bug 609 (open): a recovery that is forced at once pauses replies for too long

It continues [bug 75](bug-75-long-pause-after-forced-recovery.md).

**Test.** `after_a_recovery_that_is_forced_at_once_replies_go_on_in_time` is expected to fail. It shows only the prefill's part, since simulated time charges nothing for reading a snapshot. It takes 8.7 s against 7.5 with a quarter more text than usual. The usual text took 6.8 s.
