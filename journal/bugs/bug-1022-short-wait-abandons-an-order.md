# Bug 1022: a short `--wait` reported no answer to an order that was carried out

## How it showed
`a_removal_that_is_interrupted_can_be_undone_or_run_again` failed once on a very busy machine. Reading it found this race, but the failure was not reproduced.

## Cause
With `--wait 0s`, `anchors remove` gave up after one second, although the anchor may take three to commit the first step.

## Fix
`--wait` limits only the search for an anchor. An order that has been sent gets its answer, or fails with its link. Without a quorum, a command with a short wait can take two seconds longer.

## Test
`an_order_that_has_been_sent_is_answered_although_that_takes_longer_than_the_wait`
