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
After a forced recovery to one anchor, the last dead member can be removed only once its replacement has caught up, and not as soon as that is listed.
The same holds for a pilot whose newcomer has died just before its promotion, and until then a restart of that pilot waits for the newcomer. No format has changed.

## Independent check
The case was run again with real processes, in two ways. The release from before the fix removed the newcomer and lost a stored response both times. This one refused the removal, and kept the response.
A seeded search then tried 1,525 stories in simulated time, in which three newcomers joined a pilot, died, and were removed or kept, and the pilot lost power. None lost a commit, made the pilot give way, or left the cluster stuck.
With the fix switched off, its test fails, and the same search left the cluster stuck in 10 of 1,079 stories.
