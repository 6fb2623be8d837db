# Bug 1581: some of a machine's drift is still put down to drafts

## How it showed
In a test of the cost model, the machine slows by up to a quarter whenever passes have more drafts. A pass of 90 tokens truly takes 1.2 times as long as one of 50. The fit finds 1.35, and would find 1.93 if it did not follow drift.

## Cause
The first rule for drift came within 0.05 of the truth, but led the fit astray elsewhere. It was then made to wait for 64 passes, ignore outliers and bound its sum, and the test's tolerance became 0.15. Which of those limits costs the most has not been measured.

## Test
`drift_adds_under_a_quarter_to_what_drafts_seem_to_cost` has the first tolerance.
