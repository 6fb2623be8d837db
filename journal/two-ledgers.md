# Never reconciling two ledgers

## The problem
A forced recovery used to fork one history. Replicas decided which branch gave way by comparing the time of the order with the time of their last
command, and allowed for clocks that were slow, fast, stepped or never set. A restored pilot was told from the real one by the runs in which it had served
a client. Each fix left a narrower case (bugs 93, 232, 234 and 235), and a clock that was wrong only while the sides were apart still lost commits. The
replicas kept a copy of what they gave up for 7.5 minutes, because they could not be sure. That took seven files and about 1,050 lines.

## The rule
Every ledger has a random id and a list of ancestors. A log gives way to another ledger only if that ledger was founded from a log at least as advanced, or
if an order gave it up and the voters left out are fewer than a quorum. Anything else waits for `draftmesh anchors choose`.

"Fewer than a quorum cannot have committed since" is true only if the survivors really have stopped. So a founding has two phases. Each survivor first
makes a durable pledge, and the source writes the new ledger only when it has them all.

| option | verdict |
|---|---|
| the operator's command collects the pledges | not built: survivors that cannot reach the source would be fenced for a founding that can never work, and could not go on with the old ledger |
| no pledges; a new ledger is pending until it commits | the old design; in the model, a survivor with a trusted disk then resumes the old ledger with a missing voter, and those commits are lost |
| **the source collects them, and a pledge lapses when the source says that it has given up** | chosen |

A pledge is the name of an empty file. That is why it survives the exchange of logs, and can stand beside a log of an earlier format.

## Who gets new files
| option | verdict |
|---|---|
| every replica relabels its log and cuts it back | no copying, but a log is then partly of one ledger and partly of another, which is what the old code spent most of its lines on |
| every replica, the source too, writes a new folder | the source would copy its whole log for nothing, since the new ledger begins with all of it |
| **the source appends in place; the others set their files aside and copy** | chosen |

The price is that a survivor copies the snapshot and the log before the new ledger can commit, and needs room for both. That was not measured at the peak.

## A pilot founds at every start, not when it grows
The first plan was to found a new id when a pilot grows. That leaves a gap. If the id changes when the first newcomer is listed, an image from before its
promotion has the grown cluster's id, and can still serve alone. If it changes at the promotion, both anchors must restart, the newcomer copies twice, and a
newcomer's copy can mix with a restored pilot's log. A lone anchor that takes a new id at every start has neither problem: no two runs ever write under one
id, and growth needs no pause. Such a founding is not an order, so it gives nothing up, and gateways do not follow it away from a grown cluster.

A restored pilot that the others reach within 0.9 s of its start has written nothing, so it rejoins by itself. One that has run alone needs the command,
even if no client used it.

## What the model found
`founding/tests.rs` searches three replicas with the real decision functions: 437,000 states with one order and one restore, 672,000 with two orders on
trusted disks, and 346,000 for a pilot. Each of four planted bugs loses a commit.

It also found a real one. A survivor pledged, lost its disk, rejoined the old ledger while the source was still collecting pledges, and committed with the
missing voter in the old term. The new ledger then replaced that commit. The guess had been that a voter need only remember its own pledges. Now it is also
bound by those that the other voters report, just as it takes their ballots.

The scenario tests found that a survivor which copies a ledger forgot how long it had waited to compact, so recoveries in a row kept erased text on the
disks. A copied log now counts as overdue.

A test on real processes restored a pilot and grew it again, so that both ledgers had an anchor 1. `choose 1` took whichever answered, and now refuses
unless the operator's own list names that anchor. In the same test the honest servers' gateways, which had just started, followed the first ledger that
served. They now begin with the one that their server has recorded.

Fresh seeds found that an anchor which was told to copy an ancestor accepted any ledger founded from it, another loser's included. Only a pilot's restarts count now.

## What is left
If the survivors of a recovery are all restored from images, they and the missing voters may resume the old ledger. A later term in it keeps its logs from
giving way. But if its old leader was only paused all that time, nothing shows that it went on.
