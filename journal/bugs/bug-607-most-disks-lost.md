# Bug 607 (open): most voters lose their disks

It continues [bug 145](bug-145-two-lost-disks-need-an-operator.md).

**Test.** `two_members_that_lose_their_disks_still_take_the_log_of_a_third_that_is_up_to_date` is expected to fail.
