# Bug 612: a full ledger and full grammars passed 1.5 GiB

It continues [bug 436](bug-436-full-ledger-passes-the-memory-limit.md), where real anchors reached up to 811 MiB against the 796 that full grammars left.

## Cause and fix
The grammars' budget was set when the ledger was smaller. It is now 41 times what one reply may hold, and not 45 times. That leaves an anchor about 860 MiB, or 6% more than has been measured.

## Cost
Replies with very large grammars are paused for memory 9% sooner. No reply's text or end depends on that.

## Test
`full_grammars_leave_room_for_an_anchor_with_a_full_ledger` checks the sum, and the tests in `ledger/src/tests/memory.rs` hold the ledger to its part. The run on real anchors was not repeated, and their memory has not been profiled.
