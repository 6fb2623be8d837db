# A witness: any three of four machines serve

## The problem
A voter that starts cannot tell whether its disk is an old copy, so it hears from every other voter first ([rejoining.md](rejoining.md)). If three servers
lose power and two return, they serve nothing until an operator forces a recovery. Bugs 78, 79, 89, 90, 145 and 146 have the same cause: two quorums of
three share one disk. Each fix for one of them was paid for by another, and [bug 79](bugs/bug-79-restart-after-a-death.md) shows that no rule for three machines cures them all.

Two quorums of four share two disks, so one of the two may be old. The fourth machine needs the log, but no model.

## The rule
A cluster with a witness has four voters, or six. One entry *locks* them, after their list is committed, and another unlocks them before it changes.
A starting voter whose survey finds the voters locked waits 1.5 s for all, and then makes do with a quorum, if at most one of those is empty. It votes at once, but serves only after a commit that it has proposed itself.

The rule rests only on the number of voters being even, so it also suits six voters on three sites. The witness merely asks for such a number.

## Options
| | verdict |
|---|---|
| leave a voter out whenever the newest log lists four | **unsafe**, as two planted bugs below show. The fourth's promotion may never have been committed, or three may since have gone on without it |
| change the voters by joint consensus | not built. It needs two entries as well, and the floor, the marks for consulting and their models all assume one list of voters |
| **lock and unlock around the existing changes** | chosen. It is one mark, and a cluster with no witness runs the rules that it ran before |
| go on taking a dead voter's vote | not built. A witness that had been away for 10 s could not help after a power cut, and a restart during each demotion would wait for the dead |
| never move a vote without an order | not built. A large cluster would stop at its second dead voter, beside healthy learners |
| **move a locked vote only to a learner** | chosen. With four machines no vote ever moves by itself |
| a witness that never campaigns | not built. With one machine down it may have the longest log, and no one else could win |
| a witness that leads like any other | not built. The leader's retention and storage settings count, and it lacks the size of a KV block |
| **a witness that hands over as soon as an anchor has its log** | chosen. In a simulated failover that took 30 ms |

## The price
- A dead witness and a dead anchor together are an outage, which three anchors alone would have survived. `status` and the dashboard say so as soon as the witness is silent.
- While an anchor is down, every commit waits for the witness's disk.
- A restart beside a dead machine pauses the service for 1.5 s more than it must. That wait keeps two old disks safe whenever all four machines do return together.
- Three voters that a forced recovery left out can start again if they cannot hear the fourth. The ledgers then split, and both keep their disks.

## The model check
`tests/models/locked_voters.rs` was written before the code. It extends the model of [membership.md](membership.md), whose survey is one step. One disk at a time is old or empty. No row has a violation.

| voters | campaigns | restarts | million states |
|---|---|---|---|
| four, locked | 2 | 1 | 2.8 |
| | 1 | 3 | 2.1 |
| the same, hearing all, with two old disks together | 1 | 2 | 0.6 |
| a fourth is added | 1 | 2 | 3.3 |
| | 2 | 1 | 16.2 |
| it is removed | 1 | 2 | 2.9 |
| | 2 | 1 | 14.0 |
| it is replaced | 1 | 2 | 19.6 |
| it is removed, and a third is then taken for dead | 1 | 2 | 6.7 |
| a third regains its vote, and a fourth is added | 1 | 2 | 8.7 |

The changes with two campaigns were run once, and the usual tests skip them. The last three were not searched with two: the first of them was stopped after ten minutes. Six voters are not modelled; only scenarios with random faults cover them.

| planted bug | events to a violation |
|---|---|
| the voters are locked by the entry that promotes the fourth | 23 |
| one is demoted before they are unlocked | 18 |
| three voters are locked | 9 |
| a survey hears only one other | 20 |
| a second disk goes before the first holds a later commit | 13 |
| one is left out while two disks are old | 13 |

## On real processes
Each node had its own disk and network namespace, under the peak's load of 400 clients and 600 peers. This was the tests' build, with a load average of about 100 on 32 cores.
A checker that was written apart from this code found no broken promise in the clients' records.

| fault | s from the last start until two anchors served |
|---|---|
| all four lose power, and the leader stays down | 2.4 |
| the same, with one old disk, and a missing machine that drops every packet | 3.5 |
| one is cut off for 13 s, and another dies (bug 78) | 0.2 |
| one restarts 0.3 s after another's death (79) | 3.2 |
| one restarts beside a hung one (89) | 3.2 |
| one is emptied beside a dead one (90) | 2.3 |
| two are emptied together (145) | 1.1 |
| one dies just after another has returned (146) | 2.5 |

Six kills of the leader paused replies for 0.43 to 0.61 s. The witness took 56 to 81 MiB.

## What was wrong at first
- **A witness would have given a quorum to an anchor with the wrong model**, since it votes beside any. So it takes no proposals while it leads, and a starting anchor counts it on the other side.
- **It hung up on gateways**, which find its address in the secrets folder. During an outage they dialled it twenty times a second and filled their logs. It now leaves such a link open.
- One of 100 simulated seeds broke the rule that every anchor gets one of the last twenty streams. Its retired anchors had been erased and started with `--join`, and so had joined again. The twenty streams went to eleven of twelve anchors. That was left as it is.

## A witness by default
A library will meet power cuts and overlapping reboots, and three servers with no witness need an operator after both. No default can supply a fourth machine. So `init` and `restore` refuse three servers unless they get `--witness` or `--no-witness`, and ask instead at a terminal.

- `invite` does the same for the server that makes a growing cluster three. The witness can be invited once there are two. It does not ask when a server is replaced, since that is urgent, and the choice was made before.
- `up` is left alone. Its nodes share one machine, so a witness would survive no fault that the anchors do not. It has `--witness` for trials.
- The compose file serves for a witness too, with only its `anchor` service started.
- `cells invite` is left alone, since the other cells serve while one waits. `invite --witness` works in a cell.
