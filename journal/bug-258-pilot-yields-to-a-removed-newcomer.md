# Bug 258: a pilot gave up its ledger for that of a newcomer that it had removed

## How it showed
An independent check of [bug 204](bug-204-gateways-ignore-a-pilot-after-a-removal.md) had two newcomers join a pilot, with real processes. One could not be reached, and the other was removed in the 100 ms before it would have had a vote.
The pilot was then restarted. When the second newcomer was switched on again, the pilot took its own ledger for an old copy and cleared it. Neither served after that,
and whatever the pilot had confirmed since the removal was left only in its `given-up-*` files.

## Cause
A log counts as having grown while it lists two members that have been voters, or were about to be. The last such newcomer could be removed as long as any third member was listed.
The pilot's log then looked as if it had never grown, and the removed newcomer's older log looked like that of the cluster which had grown out of it.

## Fix
While there is only one voter, a member that has never been about to vote does not count towards the two that must stay. So the removal is refused until another newcomer has got as far, and a log that has grown stays so.

## Test
`a_lone_anchor_does_not_give_up_its_log_for_that_of_a_newcomer_that_it_has_removed` tries 11 moments for the removal.

## Cost
After a forced recovery to one anchor, the last dead member can be removed only once its replacement has caught up, and not as soon as that is listed. No format has changed.

## Independent check
There has been none.
