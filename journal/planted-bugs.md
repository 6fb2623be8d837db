# Bugs planted to see the simulation fail

A check that has never failed may be unable to fail. So each of these bugs was written into a scratch copy of the code,
behind a switch of its own, and seeds 0 to 99 were run with one switch on at a time. None was merged. With no switch on,
all the seeds pass. [simulation.md](simulation.md) says what each check is; [chaos.md](chaos.md) has the bugs that were
planted in real processes.

| planted | the change | first caught at seed | of 100 | by |
|---|---|---|---|---|
| deliver before the standby syncs | `Follower::read` also gives out what `Ledger::append` was just handed | 0 | 100 | `Durable` 55, `Synced` 45 |
| acknowledge before the sync | `Log::append` reports its entries flushed at once | 0 | 21 | `Synced` |
| skip the sync | the log's `sync_data` does nothing | 0 | 100 | `Synced` |
| skip a snapshot's sync | `SnapshotFile::write` leaves out its last sync | 0 | 100 | `Synced` |
| accept an unverified draft | `verify` takes the first guess as the token | 0 | 100 | `Exact` |
| the same, but only from the fifth token of a pass | | 1 | 55 | `Exact` |
| resume one token off | a resume repeats the token at `Last-Event-ID` | 0 | 100 | `InOrder` |
| resume without the text that was held back | tokens already seen do not pass through `ReplyText` | 0 | 62 | `Exact` |
| end a broken stream cleanly | the body is not cut after the error event | 0 | 100 | `HonestEnd` |
| vote with an empty disk | `rejoin::prepare` sets no floor | 0 | 9 | `Durable` 6, `StaysUp` 2, `Synced` 1 |
| rejoin on one voter's word | any one report is enough for a verdict | 4 | 15 | `Durable` |
| found a second cluster | anchor 0 founds one whenever its own disk is empty | 2 | 28 | `OneCluster` 27, `Finishes` 1 |
| answer before catching up | `catch_up` does not wait for the local machine | 0 | 81 | `Durable` 80, `Finishes` 1 |
| trust a corrupt snapshot | its digest is not compared | 11 | 1 | `Durable` |
| lose a beat that failed | it is not put back in the outbox | 0 | 84 | `NoAlarm` 75, `Finishes` 6, `ShortGaps` 3 |
| leave a dead anchor's streams with it | `rehome_orphans` does nothing | 0 | 47 | `ShortGaps` |
| admit everyone | `Room::admits` is always true | 11 | 16 | `Admission` |

One bug is still seldom caught, the corrupt snapshot: the flipped bit must fall in that file, and in a
part of it that a client has seen.

## What the first round changed
- **Rejoining on one voter's word was not caught** in 100 seeds, and voting with an empty disk only once in the first
  60 or so. Both need three things in order: one anchor lags, another loses its disk, and the third is out of reach. One
  storm in five now begins with that ambush, at random times and with random roles.
- **A second cluster was caught for the wrong reason**: the founder was refused or never served, and `OneCluster` did
  not fire, because the audit skipped the disk that had been harmed. It now reads that one too, for its cluster alone.
- **Voting with an empty disk aborted the whole run**, at a seed where it broke an assertion in the log, and tokio
  panicked again while stopping that runtime. Panics are now noticed by a hook, and reported like any other failure.

## As a script
`scripts/plant-bugs` now plants all 17 in a copy of the tree, and fails unless each is caught and the same seeds pass with none planted.
That control earned its place at once: the first run "caught" all 17, because the lab itself panicked.

Switches in the product's own code would follow every refactoring, but fault injection does not belong there, and patch files break whenever a
neighbouring line changes. So an edit names a crate and a few tokens of code. In the hour after it was written, while replication, placement
and the scheduler were all rewritten, 7 of the 17 edits had to be mended, and the script named each.

Of seeds 0 to 31, this many failed:

| planted | just after the checkers were merged | with the new faults, scheduler and placement | by |
|---|---|---|---|
| `deliver-before-commit` | 32 | 32 | `Durable` 21, `Synced` 9, `Finishes` 2 |
| `acknowledge-before-sync` | 10 | 4 | `Synced` 4 |
| `skip-log-sync` | 32 | 32 | `Synced` 32 |
| `skip-snapshot-sync` | 32 | 32 | `Synced` 32 |
| `accept-unverified-draft` | 32 | 32 | `Exact` 32 |
| `accept-unverified-fifth-draft` | 12 | 2 | `Exact` 2 |
| `resume-one-token-early` | 32 | 32 | `Exact` 10, `Durable` 9, `Finishes` 9, `Synced` 4 |
| `resume-without-held-text` | 20 | 23 | `Exact` 23 |
| `end-broken-stream-cleanly` | 26 | 31 | `HonestEnd` 31 |
| `vote-with-empty-disk` | 2 | 6 | `Durable` 4, `Recovers` 1, `Synced` 1 |
| `rejoin-on-one-report` | 8 | 4 | `Durable` 4 |
| `found-second-cluster` | 12 | 12 | `OneCluster` 11, `Recovers` 1 |
| `answer-before-catching-up` | 28 | 29 | `Durable` 26, `Finishes` 3 |
| `trust-corrupt-snapshot` | 1 | 2 | `Recovers` 1, `Durable` 1 |
| `lose-failed-heartbeat` | 24 | 31 | `NoAlarm` 31 |
| `leave-orphans` | 19 | 32 | `Recovers` 19, `ShortGaps` 13 |
| `admit-everyone` | 2 | 3 | `NoOverbooking` 3 |

Three are caught in under a tenth of the seeds, so the script goes on, to 2,048 seeds, until it sees a failure.
