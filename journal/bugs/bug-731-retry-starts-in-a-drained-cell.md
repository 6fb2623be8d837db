# Bug 731: a retry started in a drained cell

## How it showed
An independent check of the cells had requests refused with 429, drained their cell, and retried them. They started there. After `cells default`, they got the former model.

## Cause
That of [bug 730](bug-730-stale-claim-picks-another-model.md).

## Fix
The same. Since the cell now decides, the directory sends it each order before it answers the operator.

## Cost
`cells resume` fails if its cell does not answer.

## Test
`a_claim_that_a_cell_has_declined_stays_fenced_when_the_order_is_undone`.
