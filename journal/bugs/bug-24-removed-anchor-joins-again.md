# Bug 24: an anchor that was removed before it had the log joined again

## How it showed
A new anchor could dial the others, and they could not dial it. `anchors remove` succeeded, and a moment later the anchor was listed
again. Ten seeds of the simulation had once failed on removing a newcomer, and 013b4ab had made the simulated operator wait for it to join.

## Cause
An anchor with an empty log asked to be added at every survey, and the cluster kept no record of a removal. For an anchor that had yet to ask,
`anchors remove` did nothing and reported success. A removed anchor that had not served also exited with status 1, so systemd started it again.

## Fix
Before an anchor asks to be added, it writes the index of the present membership on its disk. The membership records when each anchor was
removed, and the leader refuses a request that is older than that. So a removal holds even for an anchor that never heard that it had been
added. An operator who empties the data folder erases the index, and the anchor can then join under its old id. An anchor that empties its own
disk, because that is corrupt, has diverged or was left behind by a recovery, writes the index 0 and stays out.

`anchors remove` now fails for an id that has never been listed, and still succeeds when it is repeated. An anchor that is removed while it runs
exits with status 0, whether or not it has served. The simulated operator again orders a removal at once, and repeats an order that is refused.

## Test
`an_anchor_that_is_removed_before_it_has_the_log_joins_again_only_once_it_is_emptied`,
`a_removed_anchor_that_empties_its_own_corrupt_disk_does_not_join_again`,
`an_anchor_that_is_removed_just_after_it_has_emptied_a_diverged_disk_does_not_join_again` and
`a_removal_is_remembered_after_the_leader_that_made_it_has_been_removed_too`.

## Cost
The log file's header and the membership have new fields, in format 6. Joining takes one more round trip and sync, about 0.2 s.

## Independent check
An anchor that was removed between emptying a diverged disk and its next start joined again. It now leaves a file named `discarded` until it has a new log. The simulated
operator orders a removal as early as it did before 013b4ab.
