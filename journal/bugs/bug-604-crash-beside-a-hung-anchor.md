# Bug 604 (open): an anchor restarts while another is hung

It continues [bug 89](bug-89-crash-beside-a-hung-voter.md).

**Test.** `two_of_three_serve_if_one_crashes_and_restarts_while_the_third_is_hung` is expected to fail.
