# Bug 673: `anchors choose` saw only one of two anchors with the same number

## How it showed
It was a known issue. A restored pilot that grows again gives out the number 1 a second time, and that anchor was neither listed nor told of the choice.

## Cause
The command told answers apart by their numbers. A replica's record of callers from other ledgers had the same mistake.

## Fix
Answers are told apart by process, and callers by address. The command lists the second anchor, and says that it will exit, since it cannot join under a number that is taken. It may dial a few more addresses.

## Test
`a_choice_reaches_an_anchor_that_has_the_same_number_as_one_of_the_ledger_that_is_kept`.
