# Bug 317: anchors that wake in turn can have a real exit disbelieved

This is open. It is left from [bug 270](bug-270-paused-anchor-disproves-an-exit.md). No token is wrong or lost.

## How it showed
In the ledger, a gateway's exit was reported. Two anchors then woke from pauses, each after about a second, and each reported its old link twice. The gateway's response stayed `in_progress`, as in
[bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). It has not been shown with whole anchors. The exit must be committed while two anchors are paused, so the cluster needs more than three.

## Cause
An exit is disbelieved once its gateway has been heard for 2 s with no silence of over a second. Four late reports can span that.

## Fix
None has been kept. A late report is followed by the end of its link, so the 2 s could begin again at each such end. But the original of [a copied gateway](bug-217-gateway-copied-while-it-runs.md) would then pass for dead
for as long as one of its links kept breaking, and its clients could lose their replies, which is worse.

Dated reports were built in the ledger, and taken out. Each heartbeat said what time its anchor's replica had reached, and only a report that was dated after an exit could disprove it. The four late reports then did no harm.
But a replica that lags also gives an old date to a true report. A copy's exit was tried with 20 timings of the original's reports. In one, the dates were 3 s old, and the original was heard for 2.5 s and then fell silent.
Its stream was cancelled, which the present rule avoids. That needs very slow commits, but it would widen [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md), and lose a reply to end a stall.

## Test
`nor_do_late_reports_that_come_within_a_second_of_each_other`, in the ledger, is expected to fail.
