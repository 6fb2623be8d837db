# Bug 442: under the Debian package, an anchor could not read the count of the gateway beside it

An independent check of [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md) found it by reading. It has not been tried under systemd, or on real virtual machines.

## How it showed
The package runs the gateway and the anchor as two users, with a umask of 077. So only the gateway's user could read its file in `/dev/shm`, and the anchor reported every exit with no count.
The ledger believed such a report. If a copy of a virtual machine exited without ever linking while its original was silent, the original's clients lost the rest of their replies, however long it had been heard since the copy.

## Cause
The file took its mode from the umask. The tests and the earlier checks ran every node as one user.

## Fix
The file gets the mode 444 before any count is written to it (`link/src/locks.rs`). Since then, [an exit with no count](bug-229-copy-speaks-for-a-silent-gateway.md#an-exit-whose-count-is-unknown) releases nothing.
Since [bug 500](bug-500-full-shared-memory-loses-the-count.md), the count is in the file's length, which needs no right to read the file.

## Test
`every_user_can_read_a_gateways_count_whatever_its_umask` fails without the fix.

## Cost
Any local user can read the count, which says roughly how long the gateway has been linked.

## Independent check
Real anchors ran with no capabilities and a gateway as another user, all with a umask of 077. The gateway was paused for twice the grace, its count was put back as a copy's would be, and it was killed.
Before the fix its response was cancelled, and with the fix it was kept. A plain crash still ended the response. The test fails if the mode is not set.

By reading, nothing in the units hides `/dev/shm`, and no count is written before the mode is set. The fix did not help where the file had been deleted or could not be written, which the rule for an exit with no count now covers.
The check also found [bug 449](bug-449-pipe-in-the-place-of-a-marker.md).
