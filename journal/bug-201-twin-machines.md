# Bug 201 (open): a gateway on a copy of a running virtual machine can be taken for dead

It is what is left of [bug 149](bug-149-live-gateway-taken-for-dead.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it shows
Two servers are copies of one virtual machine, made from its memory while it ran, and they keep one host name. The gateway on one is paused or cut off for longer than `--grace`.
A node on the other takes it for dead, and its clients lose the rest of their replies. Copies that are booted from one disk image are not affected, since each boot has its own id.

## Cause
A node looks at the lock of any gateway that has its own boot id, host name and network namespace. A lock that was freed here and a lock that was never here look alike.

## What was considered
Neither of these has been built.
- A node could report only the exit of a gateway whose lock it has seen held. That closes this bug, but a gateway's successor could then never report it, and nor could an anchor that restarted with it.
  Those common restarts would all become [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).
- The lock could be a file, which stays behind to show that the gateway ran here. That needs a folder that the anchor and the gateway share, that outlives both, and that is never copied between servers.
  The packages and the containers have none yet. This is the fix to try next.

## Test
`a_gateway_on_a_copy_of_the_anchors_virtual_machine_is_not_taken_for_dead` is expected to fail.
