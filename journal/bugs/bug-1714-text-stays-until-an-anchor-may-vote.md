# Bug 1714: erased text stayed on an anchor that heard the others, but had not rejoined

**Found by** an independent check of the ledger, in two ways.

## How it showed
- An anchor that could reach a follower but not the leader was restarted. It kept a deleted response for as long as the cut lasted.
- After a forced recovery, the former leader returned with its port blocked. It kept its whole former ledger in `former-*` files.

## Cause
Snapshots were pulled only through Raft, which starts once a replica has heard from every voter. And a replica whose log was empty did not pull, although its folder held the log that it had set aside.

## Rule and fix
Erasure does not depend on the right to vote, nor on which end can dial.

- The pull runs from the start, and whenever the folder may have text.
- Until Raft runs, a snapshot goes to the task that waits to rejoin (`membership/offers.rs`). That stores it if it is of the same ledger, and the sender has applied all that this replica has.
  The disk is then what it would have been had the replica stopped later. It acknowledges nothing, and a log that counted as lost still does.
- A replica that cannot dial accepts the snapshot that the leader keeps offering, once in each half interval of compaction.
- A leader sends its own report with its questions to absent members. A replica that cannot dial thus learns that the ledger serves, or that a recovery has replaced its own.
- A replica that hears heartbeats also pulls if nothing else has come for that long, since a firewall may admit only the links that exist.

A recovery is planned from the length of its source's log, which can now grow without a restart. The source ignores an order that no longer fits, and the command repeats it.

## What else was tried
- Starting Raft as a replica with no vote was not built. Its acknowledgements would count towards a quorum before it had learnt what it had promised.
- Restarting after each copy was not built. It would reload the model every few minutes, and upset the others' surveys.
- The first version interrupted the survey for every snapshot, even one that it refused. A replica that had to wait 2 s for a founding then never finished waiting, which `the_source_of_a_failed_recovery_rejoins_and_disturbs_no_one` showed.

## Cost
One snapshot every 150 to 300 s to such an anchor. A report of up to about 20 KB goes to each absent member twice a second.

## Tests
`replication/tests/scenarios/outsiders.rs`.
