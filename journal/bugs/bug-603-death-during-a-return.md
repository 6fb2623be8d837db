# Bug 603 (open): an anchor dies while another is returning

It continues [bug 146](bug-146-death-while-a-vote-is-returned.md).

**Test.** `two_of_three_serve_if_one_dies_just_after_another_has_restarted` is expected to fail.
