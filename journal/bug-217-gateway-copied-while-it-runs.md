# Bug 217 (open): a gateway that was running when its virtual machine was copied can be taken for dead

It is left from [bug 201](bug-201-twin-machines.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it shows
A virtual machine is copied from its memory while its gateway runs, and both keep one host name. The gateway on one of them is restarted. If the other is ever paused or cut off
for longer than `--grace`, its clients lose the rest of their replies. Restarting both gateways after the copy prevents it.

## Cause
The copy has the same gateway id, the same lock and the same file in `/dev/shm`. Its exit therefore looks just like the exit of the original.

## What a fix needs
None has been tried. The ledger would have to disbelieve an exit once it has heard from that gateway later, or a gateway would have to notice that it has been copied and take a new id.

## Test
`a_gateway_is_not_taken_for_dead_when_its_copy_on_another_virtual_machine_exits` is expected to fail.
