# Bug 612 (open): a full ledger and full grammars pass 1.5 GiB

It continues [bug 436](bug-436-full-ledger-passes-the-memory-limit.md), where real anchors reached 804 MiB against the 796 that full grammars leave.

**Test.** There is none. The tests in `ledger/src/tests/memory.rs` count only the ledger, and pass. The excess is less than the difference between two real runs, and has not been profiled.
