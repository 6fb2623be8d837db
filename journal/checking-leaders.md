# Checking that a leader has every commit

## The problem
Raft assumes that each leader has every committed entry. That is false once a quorum has been restored from images. Replicas compared their histories only as they started, so one that
kept running, or started out of reach, was overwritten ([bug 967](bugs/bug-967-running-learner-is-overwritten.md), [bug 948](bugs/bug-948-later-disks-are-overwritten.md)).

## The rule
Raft is given no entries, snapshot or request for a vote from a replica whose commits contradict this one's, and it follows a leader only if that leader's log has all of them. `rpc/gate.rs` is the one place that enforces this.

| option | verdict |
|---|---|
| running replicas repeat the survey | not built: the first append may come before the survey |
| a follower asks each new leader for its report | not built: it adds a round trip to every failover, and an anchor that cannot dial out could follow no one |
| a digest of the whole log in each entry | not built: it changes the format that release 0.2 shares |
| **the caller sends its record ahead of its first message** | chosen |

The record has the history, and the first and last applied entry of each of the latest 256 leaders. Neither is enough alone. A new leader's history may lag its follower's for good reason, and release 0.2 has no history.
Terms are used again after a rollback. So a leader's entries under its own ballot count only once it has applied them, unless this replica has already followed that run of it.

The gate only refuses, and a refused message is sent again with a fresh record. So a record that is out of date costs one heartbeat. What becomes of the disk is decided by the survey that any replica makes when it has no leader:

| the others have gone on | the replica |
|---|---|
| without some of its writes | keeps its disk, and waits |
| without them, and an operator has accepted that | copies their ledger |
| with all its writes, but without other entries that it has applied | copies their ledger. Before, it skipped some of the leader's entries, and served until its digest was found to differ |

Under release 0.2 writes were not counted, so there any lost entry counts as a write.

## How it was checked
`commits/tests.rs` generates 5,000 logs, with snapshots, restarts and upgrades, and checks that no two records of one log contradict each other. It also generates 5,000 rollbacks that often use the same ballots again.
`random_rollbacks.rs` runs a voter, a learner and a witness, each running, put back, or put back out of reach, with and without trusted disks.

## The price
Each write to the log also rewrites one small row, in the same sync. In return the header is no longer rewritten ten times a second. Each new link or ballot carries a record of up to about 20 KB, and so does each heartbeat to a replica that refuses them.
None of this was measured. An image that release 0.2 wrote waits for the operator if it is put back after the upgrade and ends in entries that were never committed, since it cannot be told from a later disk.
