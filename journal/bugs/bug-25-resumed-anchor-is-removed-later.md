# Bug 25: an anchor that had been resumed was removed later

## How it showed
With anchor 2 dead, `anchors remove 1` could not finish. `anchors resume 1` succeeded, and anchor 1 served. When anchor 2 returned,
anchor 1 was removed.

## Cause
A removal drains the anchor in the ledger's state, and then marks it as leaving in the membership. `resume` undid only the first.

## Fix
`resume` clears the mark too. If the anchor may already have been told to stop, `resume` fails and says so.

A request to remove an anchor names the membership under which it was made, and `resume` always writes a new one. So a request that was held up,
for example in a paused anchor, cannot mark the anchor again afterwards.

## Test
`resuming_an_anchor_calls_off_a_removal_that_could_not_finish`, with real processes,
`a_removal_that_is_called_off_does_not_go_ahead_once_it_could` and
`a_request_to_remove_an_anchor_that_is_held_up_does_not_overrule_a_later_one_to_keep_it`.

## Cost
Replicas have one new request. Each `resume` commits one more entry.

## Independent check
A reading of the races between `remove`, `resume` and the leader's own steps found none that removes a resumed anchor.
