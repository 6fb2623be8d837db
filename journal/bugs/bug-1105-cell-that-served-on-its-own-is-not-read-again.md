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

A directory whose ledger still has version 20 cannot commit that command. Its leader reads the cell straight after enrolling it, but does not try again if that is interrupted.

## Cost
One more command in ledger version 21. The directory counts as down while it reads the cell. If the cell is lost just then, that lasts until `cells forget`.
As after any reading of a cell that has served, chats that began earlier go on as private.

## Test
`crates/anchor/tests/cells/lost_enrolment.rs`. One of its tests cuts the directory's power at 16 moments, one round trip to the cell apart.
