# Bug 229 (open): the copy of a running gateway can end the original's streams while that is silent

It is left from [bug 217](bug-217-gateway-copied-while-it-runs.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it shows
A virtual machine is copied from its memory while its gateway runs. One of the two gateways is paused or cut off for longer than `--grace`, and its clients lose the rest of their replies in two cases:

- The other exits, and the silent one is not heard again before its streams are given up.
- The other still runs. The anchors ask it about the silent one's streams, and it releases them.

Restarting both gateways after the copy prevents it.

## Cause
Both have the same id, so the ledger takes what one does for the act of the other.

## What a fix needs
None has been tried. A gateway would have to learn that it has been copied, and take a new id. Its process has nothing that differs from the original's, so that needs word from the hypervisor,
or from an anchor that has links to both.

## Test
`a_gateway_is_not_taken_for_dead_when_its_copy_exits_while_it_is_silent` and `a_silent_gateway_keeps_its_streams_while_its_copy_runs` are expected to fail.
