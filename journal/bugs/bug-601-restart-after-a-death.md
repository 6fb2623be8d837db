# Bug 601 (open): two of three serve nothing after a restart beside a dead anchor

It continues [bug 79](bug-79-restart-after-a-death.md), which shows why no rule for three machines is safe. A witness cures it.

**Test.** `two_of_three_serve_if_the_third_does_not_return_from_a_power_cut` and `two_of_three_serve_if_one_restarts_just_after_the_third_has_lost_power` are expected to fail.
