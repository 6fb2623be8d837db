# Bugs planted to see the simulation fail

A check that has never failed has shown nothing. Each of these was written into a scratch copy of the code, behind a
switch of its own, and seeds 0 to 99 were run with one switch on at a time. None was merged. With no switch on, all
the seeds pass. [simulation.md](simulation.md) says what each check is; [chaos.md](chaos.md) has the bugs that were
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
