# Bug 201: a gateway on a copy of a running virtual machine could be taken for dead

It was left from [bug 149](bug-149-live-gateway-taken-for-dead.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it showed
Two servers are copies of one virtual machine, made from its memory while it ran, and they keep one host name. The gateway on one is paused or cut off for longer than `--grace`.
A node on the other took it for dead, and its clients lost the rest of their replies.

## Cause
A node looks at the lock of any gateway that has its own boot id, host name and network namespace. A lock that was freed here and a lock that was never here looked alike.

## Fix
A gateway that takes its lock also leaves an empty file in `/dev/shm`, and a lock counts as free only if that file is there. A gateway that starts after the copy was made leaves none on the other machine.
Containers need not share that folder, so an anchor makes the file too, when a gateway links to it and it finds that gateway's lock held.

## Test
- `a_lock_that_was_taken_on_a_copy_of_this_machine_is_not_free`, with the kernel's own sockets
- `a_lock_that_was_seen_held_becomes_free_although_its_gateway_left_no_marker`
- `a_gateway_on_a_copy_of_the_anchors_virtual_machine_is_not_taken_for_dead`, in simulation, which was expected to fail

## Cost
Up to 1,024 empty files stay in `/dev/shm` until the machine reboots. If they are deleted or cannot be made, an exit goes unseen, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).

## Independent check
The first test fails if the file is not looked for, and the second if it is not made. With real processes and a grace of 3 s, a killed gateway's response was cancelled after about 3 s,
even when that gateway had a `/dev/shm` of its own. A paused gateway was not taken for dead, and its client got every event afterwards.

The fix does not cover a gateway that was already running when the copy was made, which is [bug 217](bug-217-gateway-copied-while-it-runs.md).
