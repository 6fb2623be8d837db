# Rejoining: a replica that cannot trust its disk

Raft assumes that what was synced stays synced. An anchor here is restarted by its usual command on a disk that may be
empty, corrupt or restored from last week, and an old disk looks exactly like a good one. With no further rule, the
model checker finds a lost commit within 13 events.

## The rule
It is in `crates/replication/src/membership/rejoin.rs`, and runs at every start, before Raft does. A voter

1. hears from all the other voters, twice running, with none of them restarting in between;
2. raises its ballot to the highest of theirs;
3. does not campaign until its log is as new as the newest of theirs, and until then votes only for a candidate whose
   log is.

A report includes entries that are not yet synced, since a leader may be counting this voter's old acknowledgement of
them. Such an entry can then be lost everywhere, and no one would ever reach it; so a voter that is still behind asks
again, and keeps the lowest answer. A learner promises nothing, and needs only the cluster's id.

A corrupt disk is emptied. redb checks every page when it opens a file, and snapshots have a BLAKE3 digest.

## Options
| | verdict |
|---|---|
| an empty disk takes a new id and joins as a learner | not built: it does nothing for old disks, and the rule for those covers empty ones |
| ask a majority of the voters, not counting oneself | the first plan. The same as ours for three voters, and **unsafe for five** |
| ask all the others, once | **unsafe**, though it takes two lost disks in turn and a third restart |
| ask all the others, twice | chosen |

A majority fails because a vote from the previous life may still be waiting to be counted: the one voter who was not
asked is the candidate that holds it. Asking once fails when a leader commits with the old acknowledgement between two
of the reports, and then restarts without the entry, which it had not synced itself. Both were suspected on paper, and
stateright confirmed both.

## What was checked
`crates/replication/tests/models/rejoining.rs` explores every order of events, with votes and acknowledgements counted
arbitrarily late, any old ballot and log, and one replica at a time that has lost synced data. It is a model of the rule,
not the code.

| voters | campaigns | restarts | states | in the tests |
|---|---|---|---|---|
| 3 | 2 | 3 | 3.3 million | yes |
| 3 | 3 | 1 | 3.1 million | yes |
| 3 | 3 | 2 | 47 million | run once |
| 5 (two may campaign, two may restart) | 2 | 1 | 5.6 million | yes |

None has a violation. With the rule off, or without the ballot, the floor, the second round or the fifth voter, the
checker finds one, and the tests insist that it does.

The code itself runs in `crates/replication/tests/scenarios`. We removed the floor, its lowering, the raised ballot and the wait for a synced
vote in turn, and each removal fails a scenario. The raised ballot at first failed none, which is why there is a scenario
about a forgotten vote. The random faults passed on 2,000 seeds (`SEEDS=100..2100`).

## Founding
This and the price below are 0.1's. [founding.md](founding.md) and [dead-voters.md](dead-voters.md) say what has changed.

The voter with the lowest id founds the cluster, and only when every voter reports an empty log. It writes the cluster's id
and the first entry in one commit. A replica is bound to a cluster only once it has an entry, so a founder that loses its
disk before anyone else has one simply founds again. A replica stops, saying why, when a majority of the voters have another
model fingerprint or another cluster's id; a minority can drive no one out.

## The price
- A voter that restarts while another is dead waits for that one, and logs whom it is waiting for. With three voters the
  service waits too; with five, the other three carry on.
- A new cluster needs all its voters to be up.
- If two of three disks are lost together, both wait for the third and take its log. No second cluster is founded, but what
  only those two had synced is gone, and nothing can tell.
- A lone voter has no one to ask. On an empty or corrupt disk it starts afresh.

A start costs two rounds of reports, 20 ms apart. Election times are in [replication.md](replication.md).
