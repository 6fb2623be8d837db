# Bug 647: a request got 429 although a fourth cell had room

## How it showed
It was a known issue of version 0.2.

## Cause
Once the budget for detours was spent, a request gave up after three cells.

## Fix
It now skips only the cells that have refused one of this gateway's requests within a second. Having no budget at all would make each request to a full service try every cell.

## Cost
Each gateway may send each full cell one more request a second. A small request can still skip a cell that has just refused a large one.

## Test
`with_no_budget_left_a_request_skips_only_the_cells_that_have_just_refused_another`.
