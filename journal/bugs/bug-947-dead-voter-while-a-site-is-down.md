# Bug 947: a dead voter blocks every restart while a site is down

## How it showed
An independent check of the core ran anchors on sites a, a, b, b and c. It killed c, and later one of a. An orderly restart of any survivor then stopped the service. Release 0.2 served.

## Cause
Taking one vote of a, a, b, b would let one site commit alone ([700](bug-700-one-site-commits-alone.md)), so the dead voter keeps its vote. With no witness the voters are not locked, so one that restarts waits for all.

## What was tried
Commits 6a0f0224 and 4647ab7b locked such voters with no witness. That ended the outage, but locked voters are safe against only one old disk, so two could then lose a commit ([1083](bug-1083-two-old-disks-among-locked-voters.md)).
The change was undone, since a wait loses nothing.

Taking two votes at once was not built, since it would leave two voters, and would need a double promotion to undo.

## What is still open
The restarted voter waits until the dead one returns, or a recovery is forced. A cluster with a witness does not wait.

## Test
`a_voter_can_restart_beside_a_dead_one_that_must_keep_its_vote_while_the_third_site_is_down` is expected to fail. With a witness, the search of every layout requires that no dead voter is awaited.
`a_voter_that_restarted_while_a_site_and_a_voter_were_down_serves_once_they_return` shows that the wait ends, with nothing lost, when the dead return.
