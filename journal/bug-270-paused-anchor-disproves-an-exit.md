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
It was read together with the fix of [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md), which disbelieves an exit as soon as a copy is exposed, and nothing was found. No new case was run.
