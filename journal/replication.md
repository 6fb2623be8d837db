# Replication: keeping disks and elections from delaying tokens

A token reaches its client only after a quorum has synced it, and a quiet cluster may pause for at most a
second when an anchor dies. So a commit has to take a few milliseconds whatever one disk is doing, and a
failover about half a second. [rejoining.md](rejoining.md) covers disks that lose what they held.

## Figures
From `crates/replication/examples/measure.rs`, which is kept at commit 9f69e83: all replicas in one process on six threads, loopback, one ext4
disk, entries of 800 bytes. The 32-core machine was busy with builds (load average 20 to 80), so the tails are
pessimistic. Two runs are given where there were two. No proposal failed, and no load caused an election.

| | p50, ms | p99, ms | most, ms |
|---|---|---|---|
| one redb commit, alone | 0.46, 0.43 | 4.4, 1.2 | 10, 9 |
| a proposal, 3 replicas, 60 a second | 1.9, 1.7 | 6.2, 6.5 | 33, 14 |
| 450 a second | 1.6, 1.5 | 5.9, 10 | 11, 18 |
| 5,000 a second | 3.0, 2.5 | 8.3, 15 | 17, 29 |
| 450 a second, while each stores a 150 MB image every 6 to 9 s | 1.9, 2.1 | 12, 15 | 38, 34 |
| 450 a second, while a wiped voter is sent one (it served after 2.4 s) | 2.5 | 15 | 31 |
| 30 replicas, 1,500 a second | 22, 16 | 112, 120 | 145, 173 |
| from a leader's end to a commit through both others (30 times) | 342, 339 | 366, 370 | 370, 372 |

redb is fast enough, so no other store was tried. The 30-replica row has thirty logs syncing on one disk and
sharing six threads; it shows that the load is carried, not what separate machines would take.

## Raft never waits for a disk
The log is in memory. One writer commits whatever has changed since its last commit, so there is no queue to
bound, and a disk that hangs for a minute is declared failed.

openraft waits inside its core loop for a vote to be saved, which would stop a replica with a slow disk from
applying anything during an election. We report the vote as saved at once, and hold back instead every message
that depends on it. Answers are numbered and come in any order, heartbeats have a link of their own, and 4,096
appends may be unanswered. With a disk that takes 1.5 s a commit, on the leader or on a follower, every proposal
through every replica took under 25 ms of simulated time. With 64 unanswered appends, the depth of openraft's own
pipeline, that test fails.

A wrong guess: holding back pre-votes along with votes. They were all released together when the disk caught up,
and one of them usually began the next election just before the vote arrived. A replica that is saving a ballot
now refuses pre-votes.

## Elections
The lease is 300 ms: the longest stall that causes no election. Simulated, under load, as least / median / most
milliseconds over 20 seeds, from the fault until both survivors have committed again:

| | leader killed | leader is heard but cannot hear |
|---|---|---|
| openraft's timer (the lease, and then 150 to 300 ms) | 474 / 539 / 589 | 574 / 629 / 687 |
| our timer (the lease, and then 10 to 60 ms) | 323 / 341 / 368 | 618 / 636 / 663 |
| **our timer, and no entries to a follower silent for 100 ms** | 323 / 341 / 368 | 417 / 436 / 463 |

The first row has the 100 ms rule too. A paused, isolated or muted leader is within 2 ms of a killed one. A leader
that cannot hear is the slow case because its entries keep renewing its followers' loyalty until its own lease ends.
Shrinking openraft's timeouts would have been simpler, but its lease *is* its longest timeout, so a faster failover
would have cost tolerance of stalls. Its timer stays on, for retries.

## Snapshots and erasure
redb reuses freed pages without clearing them, so deleting entries erases nothing. Each snapshot therefore moves the
log to a fresh file, and the old files are deleted; so is a corrupt one, rather than set aside. The log's file names
its snapshot and holds its digest, which makes one rename the only step that a crash can split. Snapshots come every
0.6 to 0.9 of `compact_every` whenever anything has been applied, and the leader keeps no older entries in memory,
since it might send them to a fresh disk. The price is that a follower that is away when the leader compacts is sent a
whole image.

An image is encoded straight to the disk or the link in pieces of 256 KiB. The one that is sent is taken from the
live machine, after the receiver has answered. A receiver, like a replica that is starting, holds one encoded copy
until it is restored and stored, because postcard decodes from a slice.

## What this does not do
- Erasing is a command, so nothing is erased while there is no quorum, or on an anchor that is down.
- Deleted files are not overwritten. Encrypt the disk to keep their blocks from someone who reads the device.
- The fingerprint is compared between anchors and not stored, so restarting all of them with a new model is allowed.
