# Bug 602 (open): an anchor dies before one that was cut off has its vote back

It continues [bug 78](bug-78-two-voters-then-a-crash.md).

**Test.** `an_anchor_that_was_cut_off_for_long_serves_with_a_second_when_the_third_has_died` is expected to fail.
