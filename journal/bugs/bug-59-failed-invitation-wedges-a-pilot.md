# Bug 59: one failed invitation wedged a pilot

## How it showed
A pilot invited a server that it could not dial. The server was listed, never got the ledger, and was switched off. `anchors remove` refused to
take it away, and after a restart the pilot waited for it.

## Cause
A removal had to leave two members, and a learner counted as one. A lone voter waits for every member when it restarts, because after a
forced recovery the others may have gone on without it.

## Fix
The membership now records whether a member has ever been consulted, which comes before any vote. A lone voter may remove one that has not.
A pilot that restarts still asks such a member for its log, but does not wait for it. Once any newcomer has served, the pilot's secrets
folder lists it, and the pilot waits as before.

## Test
`a_lone_anchor_restarts_without_a_newcomer_that_it_never_reached_and_can_remove_it`.

## Cost
The membership has a new field, in format 6.

## Independent check
A reading of repeated invitations, removals and restarts found no wedge. A newcomer that dies after it has been consulted counts as a second voter, which the pilot then waits for.
