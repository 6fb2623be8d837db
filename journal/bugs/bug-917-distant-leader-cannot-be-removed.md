# Bug 917: a distant leader could not be removed

## How it showed
An independent check of the core ran `anchors remove` on the leader of three anchors that were 170 ms apart. It timed out.

## Cause
That of [bug 760](bug-760-distant-witness-keeps-leading.md): no voter counted as a successor.

## Fix
The same. A successor is now asked, and has a second to answer.

## Test
`a_leader_is_removed_although_the_other_voters_are_distant`.

## Cost
None was found.
