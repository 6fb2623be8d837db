# Bug 1500: a hold outlasted a recovery

**Found by** reading the code while [a replica's state was divided into parts](../node-parts.md). Release 0.3 has it.

**How it showed.** Two anchors waited for `anchors choose`, and a recovery was forced on them instead. Its source then served, but reported `awaits_choice` until it restarted.
In simulation, the source was then cut off during a write, the other two voters were rolled back, and all three confirmed another write. When the two later disks were put back, they should have waited, since a running anchor lacked their write.
They took the source for one that had stopped, and served without the second write.

**What was at risk.** No disk lost a write in that run. The source restarted, kept the second write and waited for a choice, because `rpc::gate` refuses a leader whose commits have parted from a replica's own, and never reads this flag.
A restart of the source leads to the same state without the bug. No outcome of `Writes::of` that gives up a disk depends on the flag either.
The flag does decide whether an outvoted replica keeps its state (`has_lost_writes`). To go wrong there, a majority of the voters must outvote it while the source is the only one of them that its survey finds to lack the writes. That case was read in the code, and was not reproduced.

**Cause.** Each round of a survey set or cleared the hold. An order to found a ledger ends `prepare` between rounds, so nothing cleared it.

**Fix.** A hold can be set only through a guard that `prepare` owns, and dropping the guard lifts it. Raft starts only after `prepare` has returned, so a replica whose Raft runs has no hold.

**The other readers.** None of them relied on the stale hold.

- `choose` sent the source an order that it did not need. The source had no obstacle of its new ledger to overrule, since a running replica that meets one restarts and takes a new hold.
- A leader that must raise a ledger which is too old would have waited 4 s for the source to apply its log, instead of 60 s.
- A source that had been held for lost writes offered its newest version before it had applied the entries from release 0.2. It now waits for those, as every running replica does.

**Test.** `later_disks_wait_for_an_anchor_that_lacks_their_writes_although_it_once_awaited_a_choice`, in `replication`.
