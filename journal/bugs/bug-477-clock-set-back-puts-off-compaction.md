# Bug 477: after its clock was set back, an anchor that kept restarting still never compacted its log

## How it showed
An independent check of [bug 421](bug-421-restarts-put-off-compaction.md) repeated that bug's case in simulated time, with every clock set back by an hour after the erasure. The erased text stayed on the disks.

## Cause
The count of the time for which an anchor has served reached the disk only when something else changed the log's header. Usually the date of the last command does that ten times a second.
But an earlier run's date stands against a clock that is behind it. So until the clock had caught up, each run's share of the count was lost.

## Fix
A change to the count marks the header as unwritten, so the next commit includes it (`storage/log/compaction_wait.rs`). The ledger commits heartbeats even when it has no work.

## Test
`so_it_does_after_their_clocks_have_been_set_back` in `erasure.rs` fails without the fix. The fix has not been checked independently.

## Cost
None. It adds no commit, and changes no format.
