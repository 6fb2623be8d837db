# Bug 1005: anchors on two busy cores drop most honest peers

This is open. An independent check of the fix of bug 616 ran three anchors on two cores that other programs also used. Of 600 ordinary peers, 23 to 62 stayed. On four cores the pool held.

**Cause.** Peers may take 4% of the processors whenever their thread has to wait, even if it waits for another program and no reply is running. On two cores that is less than 200 working peers need.

No fix has been tried. The limit was kept, since losing drafts only costs speed, and bug 616 breaks a promise.

**Test.** `an_anchor_on_two_busy_cores_keeps_its_usual_200_working_peers` is expected to fail. It assumes that a working peer takes a thousandth of a core.
