# Bug 540: one completion could have choices from two models

## How it showed
The author of the fix of [bug 525](bug-525-refused-choices-lose-the-repeat.md) found it by reading, and a test of the ledger confirmed it.
A request's later choice was refused, and its earlier ones finished. The model was then changed to one with the same vocabulary, which keeps stored replies. The repeat got the old model's choices beside the new model's, under one name.

## Cause
Each choice was admitted by itself.

## Fix
The ledger records when the model was changed. It refuses a new choice if another of that completion had ended by then, and erases the completion. The repeat gets 410, and needs a new `Idempotency-Key`.

## Test
`choices_that_finished_before_a_change_of_model_are_not_joined_by_the_new_models` fails without the fix.

## Cost
The ledger's state has one more field.

## Independent check
Real processes went through four changes of model under requests with four choices. Without the fix, 45 of 729 completions did not match the model that they named. With it, none of 685 was wrong. The check found bug 570.
