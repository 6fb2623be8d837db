# Bug 442: under the Debian package, an anchor could not read the count of the gateway beside it

An independent check of [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md) found it by reading. It has not been tried under systemd, or on real virtual machines.

## How it showed
The package runs the gateway and the anchor as two users, with a umask of 077. So only the gateway's user could read its file in `/dev/shm`, and the anchor reported every exit with no count.
The ledger believes such a report. If a copy of a virtual machine exited without ever linking while its original was silent, the original's clients lost the rest of their replies, however long it had been heard since the copy.

## Cause
The file took its mode from the umask. The tests and the earlier checks ran every node as one user.

## Fix
The file gets the mode 444 before any count is written to it (`link/src/locks.rs`). Containers have a `/dev/shm` each, and that case is still part of bug 229.

## Test
`every_user_can_read_a_gateways_count_whatever_its_umask` fails without the fix.

## Cost
Any local user can read the count, which says roughly how long the gateway has been linked.
