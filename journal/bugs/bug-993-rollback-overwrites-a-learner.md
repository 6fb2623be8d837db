# Bug 993: a rollback of the voters overwrote a learner's later copy

An independent check of the core rolled back the three voters of four anchors. The learner had every confirmed write, and lost them with no warning.

The cause and the fix are those of [bug 948](bug-948-later-disks-are-overwritten.md). No election waits for a learner's log, so a learner also waits until some other replica has its writes.

**Test.** `a_learner_keeps_what_the_voters_have_lost_until_an_operator_accepts_the_loss`.
