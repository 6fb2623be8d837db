# Bugs 1605 and 1611: a removed anchor kept all its text, or erased a last copy

**Found by** a reading of [bug 1370](bug-1370-removed-anchor-keeps-its-text.md)'s costs. An independent check of the ledger then showed the first on real processes.

## How it showed
A leader was cut off for 3 s and removed. It exited with 0, and kept every chat for good. `anchors remove` said nothing of that. A corrupt disk, or one that had missed 256 elections, did the same (1605).
The opposite was possible too: if a rollback used the same entries' ids again, the anchor erased the only copy of a lost write (1611).

## Cause
One proof decided between keeping everything and erasing everything. It failed after ordinary faults, and could be fooled by rare ones.

## Rule and fix
A removed anchor gives up just what it would have given up as a member.

- If it has writes that it knows to be committed, and that the others lack, it waits for the operator's choice with its whole disk, as before.
- Otherwise it has the cluster [repeat](bug-948-later-disks-are-overwritten.md#revocations-and-erasures-are-proposed-again) any revocation or erasure at the end of its log that the others may lack, and erases its text, with any `damaged-*` files.
- It always leaves its log's commands that have no chat's text in a `dropped-*` file, and those of any damaged log that can still be read. The proof is gone, so no reused id can fool it.

Comparing a digest of the last entry was the other cure for 1611. It would only have decided whether to write that file, and the last entry is often a heartbeat that both histories have.

The anchor goes on answering for a second after the erasure, and `anchors remove` says whether it has heard that.
An anchor that learnt of its removal at a start used to exit with 1, so the package restarted it for ever (part of bug 1788). It now exits with 0.

## Cost
- A removal takes a second or two longer, and up to 10 s longer if the anchor hangs.
- After a rollback whose loss the operator has accepted, or that nothing shows, the replies that only the removed anchor had are erased. So are the writes that it had already compacted. A member loses those too.

## Tests
`removed_disks.rs`. Its tests of lost writes now also require that the chat's text is gone. The one that required a corrupt disk to be kept now requires it to be erased, and the random faults of membership again accept only an erased disk.
