# Bug 62: a server that was invited during a change of model brought a pilot down

## How it showed
`draftmesh invite` was run while `draftmesh model` was waiting for a long reply. Both reported success. The new server had only the old model, so it exited
at every start, and as the second of two voters it took the cluster with it.

## Cause
Nothing tied a change to the anchors that had tried the new model, and a replica was given a vote before the ledger had accepted its model.

## Fix
- `invite` refuses while a change is waiting, and fails if the model changes before the new anchor has joined.
- The order names the anchors that have tried the model, and has no effect if any other is alive.
- An anchor says which models it holds when it joins. If a change is waiting and it lacks the new one, the ledger calls the change off. The old model goes
  on serving, and `draftmesh model` fails and can be run again.
- Where the model can be changed, a learner is promoted only once the ledger has checked its model. So a server with the wrong model never gets a vote.

## Test
`no_server_is_invited_while_the_model_is_being_changed`, `a_server_that_starts_with_the_old_model_after_a_change_gets_no_vote` and
`an_anchor_that_lacks_the_new_model_stops_a_change_whether_it_joins_before_the_order_or_after`.

## Cost
The ledger has a new command, `CheckModel`. Its `Join` and `ChangeModel` commands, and the maintenance protocol, have new fields.

## Independent check
An independent check repeated the case, and read the orders in which a join and a change can reach the ledger. It found nothing.
