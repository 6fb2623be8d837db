# Bug 1370: a removed anchor kept its patrons' text

## How it showed
`anchors remove` left the anchor's log and snapshot as they were. No erasure or expiry reaches a machine that has left the cluster, so the text stayed until an operator wiped the folder, as the manual asked.

## Options
- **Erase whenever a leader says "removed".** A leader that was rolled back says the same to an anchor whose disk is the only copy of later writes.
- **Erase if the leader has all that the anchor has applied.** A disk records a commit only with its next write, so its last entries may have been confirmed without its knowing.
- **Erase if a replica that serves the same ledger has every write in the whole log.** This was built first, and had bug 1371 (below).
- **Erase only on proof that a replica which serves the same ledger has committed every entry on the disk.** This is the rule now.

## Fix
The anchor replays the end of its log into a twin of its state, which gives the record that it would have if every entry were committed. `Commits::includes` is the proof: the other replica remembers an entry of the same leader at or after
this log's last one, it still remembers this log's last timeline, and nothing in the two records conflicts. With no proof the anchor keeps its files, and its last message says so.

| the anchor's disk | what happens |
|---|---|
| has writes that a rollback lost | It waits for the operator's choice, as a member would. If a loss is accepted, its files are renamed to `damaged-*` and kept. |
| has other entries that a rollback lost | Its files are renamed to `damaged-*` and kept. |
| has `damaged-*` files | It is kept, since those are never read. Their timer runs only while the ledger that serves lists the anchor. |
| holds a rival ledger | It waits for the operator's choice. The other ledger's leader does not answer it. |
| holds a ledger that a recovery replaced | It gives way to the new ledger by the usual rule, under which the operator's order names the ledger that is given up. It is then erased. |
| ends in an entry that the others lack or have forgotten | It is kept. |

A file named `removed` is made before anything is deleted. A later start finds it, finishes the erasure and stops, so an erased disk is never taken for a new anchor's.

## Cost
- A removal can no longer be undone by a forced recovery on the removed machine. The other anchors have all that it had.
- A removed anchor with a corrupt disk keeps its text although no rollback took place, and so does one that the others' records no longer reach back to (256 leaders or 1,024 timelines). The operator must wipe those disks, as every removed one in 0.3.
- A leader that was cut off or killed, and was then removed, may end in entries that were never committed. It cannot tell those from lost ones, so the operator must wipe that disk.
- An anchor that never runs again erases nothing ([bug 166](bug-166-stopped-anchor-keeps-text.md)).

## Tests
`replication/tests/scenarios/removed_disks.rs`, and `a_removed_server_is_told_to_give_up_its_ledger_before_it_joins_again` with real processes.

## The first rule erased last copies (bug 1371)
An independent reading found four cases in which a removed anchor erased the last copy of a write that a rollback had lost. In each, a lack of evidence for a loss was taken as evidence of none.

- Its disk was corrupt, so its log was in quarantine and was not compared.
- The history had forgotten its timelines, and "cannot tell" counted as complete.
- Any later acceptance of a loss counted, although that `choose` could not list a removed anchor.
- `ChangeModel`, `KeepUsage` and `ForgetTerminals` are not counted as writes. Counting them would have changed when gateways give 503, and left the same trap for the next command. Comparing entries needs no such list.

Each case has a test that failed under the first rule. A fifth test covers the timer of the quarantine, which ran while a removed anchor heard followers but not the leader.
Three earlier tests expected a removed anchor to erase files in quarantine, and now expect it to keep them.
An independent reading found the one for a diverged disk as strict as before, and mended the other two. The test of an accepted loss no longer checked why the anchor restarted, and the case of a corrupt disk with no rollback had been dropped.

The proof takes one leader's term and index, within one timeline, to name one entry. A rollback can repeat all three only if the same anchor wins the same election at the same index, and the removed anchor stopped before that leader began a timeline, which takes
about 250 ms. The count of writes is still compared then. Anchors that are restored with their memory can also repeat them, until the next election or start.

## Since then
The proof that this page describes has been [replaced by a simpler rule](bug-1605-removed-anchor-without-proof-keeps-text.md), under which the text is always erased.
