# Membership: changing the voters under a rule that distrusts disks

A voter that restarts hears from all the other voters before it takes part ([rejoining.md](rejoining.md)). That rule
assumed that the list of voters never changes. Once it can, a restarted anchor must find out who the other voters are,
and whether it is one itself, without trusting a disk that may be empty or old.

## Whom a voter must hear
| | verdict |
|---|---|
| the voters in the longest log that it finds, as before | **unsafe**. A replica can campaign as soon as it has the entry that promotes it, while no one else yet does; and one that is being demoted can still hold a vote. The checker loses a commit in 14 and 10 events |
| every replica, learners too | not built: one dead anchor in thirty would stop every voter from restarting |
| the voters, and those marked as *consulted* | chosen |

The mark is committed before a promotion and removed after a demotion is committed. A leader writes a membership only
when the last is committed, so finding the later entry anywhere proves that; no one has to be asked what is committed.
Replacing a voter takes four entries, about 100 ms apart.

## Who may skip the survey
A learner used to believe any one report. But a voter with an empty disk may find only a replica that missed its
promotion, and the checker loses a commit that way too. Now a learner needs the word of a leader that has just confirmed its
quorum, and takes its ballot and floor from that. The same question enrols a new anchor, and tells a removed one so.

## What was checked
`crates/replication/tests/models/membership.rs` has four replicas, and one restart on any old disk. Its survey is a single step. With two
restarts it had passed 7 GB when it was stopped, so the tests allow a second restart only with a single campaign (4.8 million
states for all four changes). An independent check ran the first three rows once with both, on a larger machine: 48.8, 36.5 and
6.3 million states, and no violation.

| change | campaigns | states |
|---|---|---|
| three voters to four | 2 | 6.4 million |
| four to three | 2 | 5.0 million |
| three to two | 2 | 0.9 million |
| one replaced | 1 | 0.3 million |

None has a violation. The first run did find one that we had not thought of: a leader that demotes itself goes on
counting acknowledgements after no one consults it. The code already had such a leader resign, but only for tidiness.
That is now part of the rule, and a test insists that the checker catches its absence.

Beside it, `scenarios/membership.rs` runs the code itself, with anchors joining and leaving amid wipes, restarts and
partitions, on 12 seeds. `crates/draftmesh/tests/membership.rs` restarts five real anchors in turn under load, and then
removes all three founders.

Adding those scenarios broke `a_seed_replays_exactly`, whenever another test ran beside it. A trace showed a crashed
host's sockets closing in the order of tokio's task ids, which all tests share; each close draws a latency. The harness
now closes them in the order in which they were opened. The test is unchanged.

## Smaller choices
- A lone anchor takes no others. Wiped and restarted, it would found a second cluster, having no one to ask.
- A dead voter is demoted before its heir is promoted, since until then it only raises the quorum. A living one goes after.
- A drain moves one stream at each of the leader's beats. Removing the leader of 30 anchors under full load took 4.6 s, and
  the longest pause of a moved stream was 0.36 s; killing it made that 1.1 s.
- Admission keeps room for one failure in up to four anchors, and for two or a tenth in more.
