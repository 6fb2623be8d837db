# Bug 964: a recovery after a rollback overwrote the later disks

**Found by** an independent check of the fix of bug 948. Two later disks were put back beside one that was rolled back, and `recover` kept the old log, or spliced the two.

**Cause.** A recovery ranks logs by their last entries, but after a rollback the same terms and indexes are used again.

**Fix.** It is refused if one survivor has lost writes that another has. The operator stops the anchors that are not wanted, and repeats it.

**Cost.** That one step.

**Test.** `a_recovery_does_not_rank_later_disks_against_one_that_was_rolled_back`.
