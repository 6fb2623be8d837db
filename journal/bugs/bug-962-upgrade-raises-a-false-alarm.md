# Bug 962: every upgrade made gateways take healthy anchors for old copies

**Found by** an independent check of the fix of bug 946, before any release had it. Six of six upgrades logged a rollback, although no client saw an error.

**Cause.** When ledger version 21 comes into force, one anchor tells of its first write before the others do. An anchor with no history then counted as a copy from before the upgrade.

**Fix.** That holds only if the anchor tells of its empty history after a write has been seen.

**Cost.** None.

**Test.** `anchors_that_finish_an_upgrade_a_moment_after_the_first_are_not_taken_for_old_copies`.
