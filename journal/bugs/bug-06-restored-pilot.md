# Bug 6: a grown pilot's first server, restored from an old image, took over and expelled the other two

## How it showed
An independent check grew a pilot to three servers, stopped them all, and restored the first from an image of its time alone. It served.
The other two returned with good disks, were told that they had been removed, and were advised to empty them.

## Cause
Alone, the restored anchor elected itself in a later term of the same ledger. The others took the log with the later term for the
newest, and it did not list them.

## Fix
An anchor that starts with no other to ask draws a new random *origin*, which is part of its branch's identity. So whatever it logs
cannot be compared or mixed with the entries of a cluster that grew from an earlier run, and it answers none of their Raft messages.

Between two origins, a log in which only one anchor has ever voted yields to a log in which more have. The first call from the others makes the restored
anchor record that they exist, restart, clear its log and copy theirs. It does not serve alone again from that disk. If it has
[served a client](bug-137-restored-pilot-gives-up-its-commits.md) or grown again meanwhile, or an operator has forced a recovery on it,
[both sides are kept](bug-03-returning-anchor.md).

## Test
`a_first_anchor_restored_from_before_the_others_joined_yields_when_it_meets_them`.

## Cost
A newcomer that is still copying the ledger when the pilot restarts must begin its copy again. The changes of format are those of bug 3.

## Independent check
The rule also cleared a pilot whose disk was good ([bug 95](bug-95-good-pilot-taken-for-an-old-copy.md)). What a restored pilot gives up does leave its disk in time, as
`the_text_that_a_restored_first_anchor_gives_up_leaves_its_disk` now checks.
