# Bug 1581: some of a machine's drift was put down to drafts

## How it showed
In a test of the cost model, the machine slows by up to a quarter whenever passes have more drafts. A pass of 90 tokens truly takes 1.2 times as long as one of 50, and the fit found 1.35. An independent check noticed that the test's tolerance had been widened to allow that.

## Cause
The rule for drift and the regression both learned from the same errors, and neither knew of the other. Whatever drift the rule had yet to follow went into the prices.

## Fix
The drift is now [a term of the regression](../one-model-of-cost.md), which may move between passes. While it moves, prices are learned only from the differences between neighbouring passes.

## Test
`drift_adds_under_a_quarter_to_what_drafts_seem_to_cost` passes with the first tolerance, of 0.05.
