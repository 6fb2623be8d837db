# Bug 1370: a removed anchor kept its patrons' text

## How it showed
`anchors remove` left the anchor's log and snapshot as they were. No erasure or expiry reaches a machine that has left the cluster, so the text stayed until an operator wiped the folder, as the manual asked.

## Options
- **Erase whenever a leader says "removed".** A leader that was rolled back says the same to an anchor whose disk is the only copy of later writes.
- **Erase if the leader has all that the anchor has applied.** A disk records a commit only with its next write, so its last entries may have been confirmed without its knowing.
- **Erase if a replica that serves the same ledger has every write in the whole log.** This was built.

## Fix
The anchor replays the end of its log into a twin of its state, which gives the history that it would have if every entry were committed. It erases its log, snapshot, `former-*` and `damaged-*` files if a replica that serves has all those writes, or if an operator has accepted their loss.

| the anchor's disk | what happens |
|---|---|
| has writes that a rollback lost | It waits for the operator's choice, as a member would. |
| holds a rival ledger | The same. The other ledger's leader does not answer it. |
| holds a ledger that a recovery replaced | It gives way to the new ledger by the usual rule, and is then erased. |
| ends in a write that the others lack, and shows no sign of a rollback | It is kept, and the anchor's last message says so. |

A file named `removed` is made before anything is deleted. A later start finds it, finishes the erasure and stops, so an erased disk is never taken for a new anchor's.

## Cost
- A removal can no longer be undone by a forced recovery on the removed machine. The other anchors have all that it had.
- A leader that was cut off or killed under load, and was then removed, may end in writes that were never committed. It cannot tell those from lost ones, so the operator must wipe that disk.
- An anchor that never runs again erases nothing ([bug 166](bug-166-stopped-anchor-keeps-text.md)).

## Tests
`replication/tests/scenarios/removed_disks.rs`, and `a_removed_server_is_told_to_give_up_its_ledger_before_it_joins_again` with real processes.

## What is left (bug 1371)
An independent reading found four cases in which a removed anchor erases the last copy of a write that a rollback has lost. A member gives way by the same rules, but a removed anchor used to keep its files.

- Its disk is corrupt, so its log is in quarantine and is not compared. A quarantine does not record whether it holds a corrupt disk or one that was given up.
- The history has forgotten its timelines, and "cannot tell" counts as complete.
- Any later acceptance of a loss counts, although that `choose` could not list a removed anchor.
- `ChangeModel`, `KeepUsage` and `ForgetTerminals` are not counted as writes.
