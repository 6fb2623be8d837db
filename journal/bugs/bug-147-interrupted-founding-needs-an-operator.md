# Bug 147: a founding that was interrupted just after its first command waited for an operator

## How it showed
In simulated time, the founder was elected and logged a command before the others had synced any entry. All then lost power. They came back saying that they had lost their disks, and waited for `anchors recover`, although none had.
An anchor proposes nothing of its own until it serves, so on real servers it would take a request in that moment.

## Cause
The fix of [bug 138](bug-138-retired-anchors-with-no-record.md) expects voters to be empty only until the ledger has a command. But a leader could log one before it had committed anything.

## Fix
A leader logs no command until the ledger's first entry has been committed, as after a forced recovery. Most voters then have a log.

## Test
`a_power_cut_just_after_the_founder_has_logged_its_first_command_needs_no_operator`

## Cost
A new cluster's first command may wait for one more commit.

## Independent check
It found no fault. With real processes, clusters of one to three anchors were founded, emptied and founded again. The other runs are listed under [bug 172](bug-172-partial-copy-hides-a-lost-disk.md).
