# Bug 241: an anchor kept running when placement found damage in its memory

## How it showed
An independent check of [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md) damaged a private chat's record, and asked whether the chat's next turn would be admitted.
The checksum noticed, but the anchor refused the request as if the cluster were full, and logged that placement had a bug. It would have gone on until something else read that record,
or until its next snapshot or comparison. No release had this bug.

## Cause
A failed checksum stops a node by panicking. Panics in placement are caught, since a bug there would stop each new leader in turn.

## Fix
Placement passes on a panic that comes from a checksum (`placement/policy_panics.rs`). No other anchor has that damage, so the next leader is sound.

## Test
`damage_that_placement_finds_stops_the_node_although_its_other_panics_do_not`

## Cost
None.

## Independent check
The test fails without the fix. The check read every other place that catches a panic. The program's hook ends the process before a task or thread can be joined, and the only other hook that holds a panic back is llguidance's, whose code reads no checked record.
