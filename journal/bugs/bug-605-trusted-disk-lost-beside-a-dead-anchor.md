# Bug 605 (open): a trusted disk is lost beside a dead anchor

It continues [bug 90](bug-90-trusted-disk-lost-beside-a-dead-voter.md).

**Test.** `with_trusted_disks_two_of_three_serve_if_one_is_emptied_long_after_the_third_has_died` is expected to fail.
