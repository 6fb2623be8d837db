# Bug 1603: more bugs than were listed remained while 0.3 ran

**Found by** a reading of the journal.

**How it showed.** Beside a program of 0.3, a revoked key could get 200, a private chat could open after a day, and End chat could miss a reply. The known issues named only three such bugs.

**Cause.** Their fixes needed ledger version 22 or the new gateway, and a cluster could serve without either for as long as an operator liked.

**Fix.** Programs of 0.3 are refused. So that the same cannot happen beside 0.4, [a new version waits for the whole service](../versions-in-force.md), and never goes back.

**Test.** `nothing_is_served_from_a_ledger_of_version_21_until_it_is_raised`.
