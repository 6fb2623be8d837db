# Bug 921: an erased reply returned with its forgotten cell

## How it showed
An independent check of the operator's tools erased a reply of a forgotten cell, and added the cluster again. The reply was served while the directory was down, and after it had been replaced.

## Cause
The erasure never reached the cell, whose replies only counted as erased.

## Fix
`cells add` refuses such a cluster while it has any reply. Erasing them at its enrolment would have been quicker, but a recovered directory can enrol a live cell under an old number, and a mistake there would destroy replies.

## Cost
The operator waits for the retention, or starts the cluster afresh.

## Test
`a_forgotten_cell_is_added_again_only_once_its_replies_have_expired`.
