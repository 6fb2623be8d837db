# Bug 270: an anchor that woke from a pause could have a real exit disbelieved

The fix of [bug 217](bug-217-gateway-copied-while-it-runs.md) caused this. An independent check found it by reading, and showed it in the ledger. No token was wrong or lost.

## How it showed
An anchor is paused, a gateway is killed, and the anchor wakes over 2 s later. The dead gateway's responses could then stay `in_progress` until `--retention` ended, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).

## Cause
The anchor reports its link to the gateway once more before it reads that the link has closed. The ledger took that one report for proof that the gateway still ran.

## Fix
An exit is disbelieved only when its gateway has been heard for over 2 s since, with no silence in between.

## Test
`late_reports_of_its_links_do_not_disprove_a_gateways_exit`, in the ledger.

## Cost
A gateway whose copy has exited must be heard for that long, and not just once.

## Independent check
The test fails with the fix switched off. With real processes, each of three anchors in turn was paused for 0.5 to 6 s as a gateway was killed. The response was cancelled in all nine runs, within 6.1 s of the kill at a grace of 3 s.
In the ledger, two anchors sent late reports with 960 different timings. Three of those still had the exit disbelieved, which is [bug 317](bug-317-anchors-that-wake-in-turn.md).
