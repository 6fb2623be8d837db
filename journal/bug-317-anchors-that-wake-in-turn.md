# Bug 317: anchors that wake in turn can have a real exit disbelieved

This is open. It is left from [bug 270](bug-270-paused-anchor-disproves-an-exit.md). No token is wrong or lost.

## How it showed
In the ledger, a gateway's exit was reported. Two anchors then woke from pauses, each after about a second, and each reported its old link twice. The gateway's response stayed `in_progress`, as in
[bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). It has not been shown with whole anchors. The exit must be committed while two anchors are paused, so the cluster needs more than three.

## Cause
An exit is disbelieved once its gateway has been heard for 2 s with no silence of over a second. Four late reports can span that.

## Fix
None has been built. A late report is followed by the end of its link, so the 2 s could begin again at each such end. But the original of [a copied gateway](bug-217-gateway-copied-while-it-runs.md) would then pass for dead
for as long as one of its links kept breaking, and its clients could lose their replies, which is worse. Dating each report would tell the two apart, and would change the heartbeat.

## Test
`nor_do_late_reports_that_come_within_a_second_of_each_other`, in the ledger, is expected to fail.
