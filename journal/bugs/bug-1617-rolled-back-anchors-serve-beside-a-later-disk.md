# Bug 1617: rolled-back anchors went on serving beside a disk that proved the loss

**Found by** a reading of the runbooks against the promises. An independent check of the ledger then showed it on real processes, and also what it meant for [bug 679](bug-679-damaged-files-keep-text.md).

## How it showed
Three anchors and a gateway went back to images, and one anchor was then started on its later disk. It logged the split and waited. The other two served a revoked key and a deleted response.
They also confirmed new erasures, whose text stayed on the waiting disk for as long as it waited.

## Cause
Only the replica with the later disk compared the histories, and its conclusion stopped no one else.

## Rule and fix
A ledger serves no client once any copy of it has shown writes that it has gone on without.

Each replica remembers the history in every report that it sees, and compares that with its own whenever it is about to serve. If writes are lost, it pauses the ledger as `anchors choose` does:
Raft goes on, clients get 503, the pause is on the disk, and only an operator's acceptance ends it. The later disk sends its report to the voters, the leader asks absent members for theirs, and a paused replica tells all the others.
So one link is enough, in either direction.

The pause names a timeline that only the rolled-back side has. So putting the later disks back ends it too, with no command.

| other option | verdict |
|---|---|
| the serving side repeats the later disk's revocations and erasures by itself | not built: a stolen server could then revoke every key and erase every reply |
| the waiting side applies the others' erasures | not built: for the same reason, as [bug 785](bug-785-tests-that-were-looser-and-accepted.md#the-erased-text) explains |
| stop Raft, as for a rival ledger | not built: `choose` must commit what it repeats before anyone is served |

A forged report can only cause an outage, which a stolen anchor could already. No erasure is confirmed during the pause, so the waiting disk holds no text that a client has been told is gone since they met.

## Cost
After a rollback, a cluster that used to go on now needs `anchors choose` as soon as a later disk appears. An anchor of 0.4.0 does not pause.

## What is left
When two different ledgers meet, after a recovery that left out a quorum or a restored pilot's run, [one still goes on](../precedence.md). It may lack the other's revocations, and what it erases stays on the stopped side's disks until the operator chooses.
The two cures above are unsafe there too. The third is to pause both, which was not built: any retired or restored machine that booted would then stop a healthy cluster, which was bug 6, and the tests of splits require that one side serves.
`erased_text_leaves_a_ledger_that_has_stopped_for_a_rival` is expected to fail.

## Tests
`replication/tests/scenarios/lost_writes.rs`.
