# Simulating the whole system

Fault tests on real processes have three limits. A run meets only a few dozen faults, at instants that we cannot choose.
A failure cannot be reproduced on request. And a killed process's unsynced writes still reach the disk, so no such run
can show a missing sync. `lab::simulation` runs the real anchors and gateways, HTTP clients and peers on one thread,
from a seed.

This entry describes 0.1. [one-checker.md](one-checker.md) and [fault-coverage.md](fault-coverage.md) say what has changed.

    scripts/simulate 0..1000            # prints each failure, and what the runs went through
    scripts/simulate 17 --log info      # replays one, with its faults, answers and the nodes' logs

## What a seed does
It founds a cluster of three anchors (one seed in eight has five) and two gateways, at the reference cost. Seven
clients keep asking: three stock ones, one that resumes, one that hangs up every few tokens, twins that race with one
key, and one that erases its streams. Of seven peers, three are honest, two earn trust and then lie, and two draw
another vice. An anchor has room for only about five streams, so a surge of 10 to 30 clients is an overload.

First one anchor is lost, in one of 14 ways. Then come two storms of seven faults, 4 ms to 1 s apart, each drawn from
only five of the 26 kinds. After each, everything is mended. At most one disk loses data between two mendings, since
nothing is promised for two. A seed lasts about 9 simulated seconds.

| promise | check | how it is seen |
|---|---|---|
| 1 | `Exact` | each event's token, text and finish reason against `generate`, as it arrives |
| 1 | `NoAlarm` | the ledger never refuses an owner's append |
| 2 | `Synced` | before each fault, every disk is read as a loss of power would leave it; a majority must hold every token that any client has |
| 2, 5 | `Durable` | each replica catches up when it begins to serve and five times a second, and must then hold all that clients had before; no resume is refused, and no erasure undone |
| 3 | `InOrder`, `HonestEnd` | ids count up across connections; only a whole reply has a finish reason, `[DONE]` or a clean end |
| 4 | `Admission` | never more reserved than all anchors but one can hold; 429 and 503 say when to return |
| 4, 5 | `Finishes` | within 20 s of a mending every node serves; at the end every client is done and no room is reserved |
| 5 | `ShortGaps` | when one anchor is lost, no stock client waits over 1 s for an answer or a token |
| 5 | `OneCluster`, `StaysUp` | all logs name one cluster; no panic, and no exit without cause |

Equal text says nothing of durability, because a lost token is made again from its seed. That is why `Synced` and
`Durable` look at the disks and into the replicas, through `ledger::Inspection`, which only the feature `simulation`
builds.

## What it does not show
- Promise 4's factor of 1.2. Seven clients give no percentiles, and only passes take time here. `bench` measures it.
- TLS, the other APIs, and any change of membership.
- Races between threads, torn writes within a sync, and renames that are lost.
- Partitions between a client and its gateway. turmoil never sends a lost segment again, so a stock client would
  wait for ever where a real one would not.

## Choices
**A pause.** turmoil cannot stop a host's clock. Holding its links looks like a pause to the others, but the host's
own timers run on, so it knows that its lease is over before it hears anything. A really paused leader wakes up still
believing. So each turmoil host plays only the kernel, and its program has a runtime of its own, which is not stepped
during a pause and finds its clock moved afterwards. The split also lets a kill close its sockets while a loss of
power leaves them silent.

**Replay.** The first version did not replay: of 60 seeds run twice, six at a time, 37 gave different digests, though
one seed run alone gave the same log four times. tokio numbers tasks across the whole process, and a runtime that is
dropped ends them in an order that follows their numbers, so a killed node closed its sockets in an order that
depended on other threads. The kernel now closes them in its own order, and the peers are no longer crashed with
their host. Then 5 seeds of 36 still differed between the test build and the optimised one, until redb's debug
assertions were turned off: evidently it writes differently with them, and a full or corrupt disk depends on that. A
test now compares digests across two processes, one running six seeds at once and the other one at a time.

**Cost.** A seed takes about 0.7 s of CPU in the optimised build and about 1.3 s in the test build, which keeps
openraft's checks of its own invariants. The profile is flat: redb's commits are 17%, the audits of the disks 4%.

## The runs
All on a machine that was shared with other builds and runs, at a load average of 40 to 150 on 24 cores.

| seeds | commit | failed | |
|---|---|---|---|
| 0 to 1,999 | the first version | 0 | 3.9 million tokens, 80,320 resumes, 2,889 lost disks, 800 blackouts; no erasing client or ambush yet |
| 0 to 3,748 | 7d8720e | 0 | the beginning of a run of 10,000, which was not finished |
| 322 of 0 to 399 | 0b1aee7 | 0 | after anchors could join and leave; the test build, stopped by a time limit |
| 0 to 9,999 | d9a1c3c | **3** | seeds 415, 1943 and 3790: a pause of 1.04 s when a leader came back at once |
| 0 to 9,999 | 1faf3d7 | 0 | the same seeds and limits, after the fix |
| 0 to 9,999 | 131e03f, e95bada and 67546d0 | 0 | once at each of the release's last changes: 25 million tokens and 18,000 lost disks a time |

That is the one bug that a seed has found in the system; see [bugs.md](bugs.md). [planted-bugs.md](planted-bugs.md) shows
that the simulation would have found seventeen more.
