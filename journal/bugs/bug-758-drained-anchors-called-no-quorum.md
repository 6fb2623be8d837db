# Bug 758: a ledger that has a quorum is said to have none (open)

## How it showed
An independent check of the operator's tools found it. With two anchors drained and the third dead, clients got 503 with "the ledger has no quorum", though the cure was `anchors resume`. The same is said when the only default cell was forgotten, and a lost stream is called erased.

## Cause
It was not traced in full. The error for a ledger with no quorum is also given when no anchor or cell takes requests.

## What was tried
No fix was tried.

## Test
`drained_anchors_are_not_reported_as_a_lost_quorum` is expected to fail. The forgotten cell and the lost stream have no test.
