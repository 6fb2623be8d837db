# Bug 606 (open): a voter restarts just after another site's loss

In a cluster across sites, the anchors give 503 if a voter restarts within 15 s of the loss of another site. It was listed as a known issue of 0.2.

It is [bug 79](bug-79-restart-after-a-death.md) across sites: a restarted voter is not trusted until a quorum vouches for it, and that quorum needs its vote. No fix has been tried since it was listed.

**Test.** `a_voter_can_restart_just_after_another_site_was_lost` is expected to fail.
