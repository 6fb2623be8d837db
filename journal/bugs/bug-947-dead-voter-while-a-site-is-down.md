# Bug 947: a dead voter blocked every restart while a site was down

## How it showed
An independent check of the core ran anchors on sites a, a, b, b and c. It killed c, and later one of a. An orderly restart of any survivor then stopped the service. Release 0.2 served.

## Cause
Taking one vote of a, a, b, b would let one site commit alone, so the dead voter kept its vote. With no witness the voters were not locked, so one that restarted waited for all.

## Fix
Four or six voters that are divided equally between two sites are locked, with or without a witness. So are any four or six of which a dead one must keep its vote, as the search found beside a removal. The safety of locking never depended on one.
Taking two votes at once was not built, since it would leave two voters, and would need a double promotion to undo.

## Cost
While they are locked, only one of their disks at a time may be an old copy, as with a witness.

## Test
`a_voter_can_restart_beside_a_dead_one_that_must_keep_its_vote_while_the_third_site_is_down`. The search of every layout now also requires that no dead voter is awaited once the changes have ended.
