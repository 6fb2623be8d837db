# Bug 1105: a cell that had served on its own was not read again

## How it showed
An independent check of the core recovered the first cell from one server's image of before `cells init`. The cluster served on its own until the directory enrolled it again.
After that, the responses that it had stored meanwhile got 404, its private chats went on as open, and its idempotency keys started second streams.
With the directory running throughout, 8 of about 70 confirmed responses were lost. With the directory paused, all were.

## Cause
The directory read a cell once in each generation. It enrolled the cluster again, but still counted it as read.

## Fix
Before the directory enrols a cluster that has no enrolment, it commits `MarkUnread` for it. From then on it routes nothing until it has read that cell, as after `cells init`.
The order matters: once the cluster is enrolled, nothing shows that it was on its own, so a leader that crashed before reading it would leave its successor no sign.
The reading also takes in the keys that were added or revoked there.

## Under version 20
A directory whose ledger had version 20 could not commit that command. If its leader crashed between enrolling the cell and reading it, the successor did not read the cell, and a chat for trusted peers went on as open.
[Release 0.2 is now refused](../shutting-out-0.2.md), and a directory raises its ledger before it does anything else, which closes the case.

One fix was tried before that. An enrolled cell reports revision 0 of the keys until it is sent a copy, which normally follows the reading, so the successor read any cell that reported 0.
That passed the test, but was not kept, because the code shows that the sign is unreliable:
- Any change of the keys, and the promotion of another cell, sends every cell a copy. That erases the sign.
- The successor may be the member that still runs 0.2.0. It sends the copy without reading.
- The directory still counts as whole, so it grants claims and gives privacy levels before it has read the cell.

Two other designs were rejected without being built:
- Reading before enrolling misses what the cell confirms between the two. A cell also gives its inventory only to the directory that has enrolled it.
- Version 20 has two commands that make a cell count as unread. `Add` does so only in a directory that is not whole. `Begin` needs another ledger's id, and voids every claim and lease.

A leader of 0.2.0 reads only the cells that the ledger counts as unread, so a complete fix would have to change what version 20 does.

The reading also misses [erasures](bug-1100-erasure-by-a-cell-on-its-own-is-lost.md) and [the page](bug-1101-page-saved-by-a-cell-on-its-own-is-lost.md), under either version.

## Cost
One more command in ledger version 21. The directory counts as down while it reads the cell. If the cell is lost just then, that lasts until `cells forget`.
As after any reading of a cell that has served, chats that began earlier go on as private.

## Test
`crates/anchor/tests/cells/lost_enrolment.rs`. One of its tests cuts the directory's power at 16 moments, one round trip to the cell apart.
`a_directory_of_version_20_reads_a_cell_although_it_crashes_after_enrolling_it` starts from a ledger of version 20, with one member away.
