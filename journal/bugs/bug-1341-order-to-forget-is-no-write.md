# Bug 1341: a rollback that undid only `cells forget` went unnoticed

## How it showed
It was found by reading, while every order was being made to commit at the revision by which it was judged.

## Cause
A directory notices a rollback by its count of writes. The ledger counts an operator's order as a write, but not if the order is tied to a revision of the layout, as `cells forget` already was.

## Fix
The directory commits an empty write after each order, before it answers the operator. Counting such orders in the ledger itself would have needed a new ledger version, and so would have left every order uncounted during an upgrade.

## Cost
One more commit for each order.

## Test
`a_directory_that_has_lost_only_one_order_finds_that_it_was_rolled_back`
