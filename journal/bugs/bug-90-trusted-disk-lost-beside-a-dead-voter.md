# Bug 90: with `--trust-disk`, an anchor that loses its disk waits for a third that is long dead

This is open. It is the price of the fix for [bug 78](bug-78-two-voters-then-a-crash.md), and loses no token.

## How it showed
In simulated time, one anchor of three was dead for 15 s, and a second restarted on an empty disk. The two served nothing.

## Cause
With `--trust-disk`, a silent voter of three keeps its vote. A voter with an empty or corrupt disk has nothing to trust, so it waits for every other.

## What was tried
The argument in bug 78 needs only an empty disk, so it holds with `--trust-disk` too. Either the absent anchor can stand in for a second that dies, or a second can lose its
disk without it, but not both. In each case the way out is a forced recovery from the anchor that still has its disk. The vote is kept, because with trusted disks any two of three are meant to
serve. `draftmesh anchors remove` for the dead anchor, or a replacement, takes its vote and ends the risk.

## Test
`with_trusted_disks_two_of_three_serve_if_one_is_emptied_long_after_the_third_has_died` is expected to fail.

## Independent check
The argument holds. The anchor that keeps its disk cannot vouch for the time since it last heard the emptied one, in which that one and the third may have committed without it. A lease would cover only a restart that is
quicker than an election. Taking the dead voter's vote would be safe, and would bring back bug 78 for those who trust their disks.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
