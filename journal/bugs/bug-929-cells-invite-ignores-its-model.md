# Bug 929: `cells invite` ignored `--model` for a removed cell's machines

## How it showed
An independent check of the operator's tools found it. After `cells remove 1`, inviting its running machines with a new model succeeded, and added the old cluster with the old model.

## Cause
`Founders::founded` took any cluster at those addresses for that of an interrupted run.

## Fix
The command goes on with such a cluster only if its model has the fingerprint that was asked for, and it offers each draft model that was named. A first attempt compared names, which two models can share.

## Cost
A repeated command runs the model's short fixed chats once.

## Test
`a_removed_cell_that_is_invited_with_another_model_serves_that_or_is_refused` and `an_invitation_can_be_repeated_with_the_same_models_and_with_no_others`
