# Bug 947: a dead voter blocks every restart while a site is down

## How it showed
An independent check of the core ran anchors on sites a, a, b, b and c. It killed c, and later one of a. An orderly restart of any survivor then stopped the service. Release 0.2 served.

## Cause
Taking one vote of a, a, b, b would let one site commit alone ([700](bug-700-one-site-commits-alone.md)), so the dead voter keeps its vote. With no witness the voters are not locked, so one that restarts waits for all.

## What was tried
Commits 6a0f0224 and 4647ab7b locked such voters with no witness. That ended the outage, but locked voters are safe against only one old disk, so two could then lose a commit ([1083](bug-1083-two-old-disks-among-locked-voters.md)).
The change was undone, since a wait loses nothing.

Taking two votes at once was not built, since it would leave two voters, and would need a double promotion to undo.

## Fix
Such voters are locked again, but under a stricter rule than a witness's. The lock names the dead voter, and a restarted voter may go on without only that one.
It does so only if every other voter is *sound*: it has rejoined, has reached its floor, and has seen any commit that it needed. So the rule checks what a witness's cluster only assumes, that one disk at a time is old.

The first version let any one voter be left out, if the rest were sound. The model found a loss in 13 steps: the second old disk left out the first, and so did not learn that it was in doubt. Naming the dead voter closed that.
Six voters can have two that are dead. The lock then names both, and one that it names must itself hear from all. The model has only four replicas, so that case rests on the same argument.

Release 0.3 would apply the witness's rule to any lock. So with no witness the voters are locked only once the ledger has this release's version.

## Cost
If two voters restart together beside the dead one, they still wait for it, as in bug 601. A change of the voters in such a cluster takes one more commit, to unlock them.

## Test
`a_voter_can_restart_beside_a_dead_one_that_must_keep_its_vote_while_the_third_site_is_down`. The search of every layout again requires that no dead voter is awaited, with or without a witness.
`two_old_disks_wait_for_the_latest_log_while_the_third_site_is_down`, `two_old_disks_wait_for_a_dead_voter_that_one_would_not_wait_for` and the model `it_loses_nothing_if_the_lock_names_that_one_and_the_rest_are_sound` check that bug 1083 stays fixed.
