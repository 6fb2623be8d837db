# Bug 188: an abandoned reply outlived the model whose replies had been cancelled

## How it showed
An independent check of [bug 153](bug-153-supervisor-cancels-the-old-models-replies.md) gave `--cancel-replies-of` while a silent gateway held an abandoned stream, and the two models had one vocabulary.
The stream stayed unfinished for the rest of its retention, although it could never go on. A further change of model was refused meanwhile, with the advice to let the new model finish it.

## Cause
The refusal counted abandoned streams, but the change cancelled only running ones.

## Fix
The change cancels every stream that the refusal counts.

## Test
`an_abandoned_stream_is_cancelled_with_its_model_and_holds_up_no_later_change`. `a_stream_is_not_revived_for_another_model` had come to assert, half-way through, that the stream was still abandoned.
That line is gone, and the test asserts what it did when it was first written.

## Cost
None.

## Independent check
The test fails without the fix. The line that was removed asserted the bug itself, that the stream outlived its model, and the new test asserts the opposite at the same step.
What is left of the old test passes with and without the fix, so it is as strict as it was. The check found nothing.
