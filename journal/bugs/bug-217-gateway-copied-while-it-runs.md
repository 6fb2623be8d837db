# Bug 217: a gateway that was running when its virtual machine was copied could be taken for dead

It was left from [bug 201](bug-201-twin-machines.md). It was found by reading and shown in simulation, and has not been tried on real virtual machines.

## How it showed
A virtual machine is copied from its memory while its gateway runs, and both keep one host name. The gateway on one of them is restarted. If the other was ever paused or cut off
for longer than `--grace`, its clients lost the rest of their replies.

## Cause
The copy has the same gateway id, the same lock and the same file in `/dev/shm`. Its exit therefore looks just like the exit of the original.

## Fix
The ledger disbelieves an exit, for as long as it knows that gateway, if the gateway is heard for 2 s afterwards (`state/exits.rs`). It does so at once if the gateway links to an anchor that finds its lock already free.
Every linked gateway is watched, so the copy's exit is disproved even while the original has no stream.

The original must be heard after its copy's exit. What is left is [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md).

## Test
- With whole anchors, `a_gateway_is_not_taken_for_dead_when_its_copy_on_another_virtual_machine_exits`, which was expected to fail, and `nor_is_it_when_no_anchor_runs_beside_that_copy`.
- In the ledger, `an_exit_is_disbelieved_for_good_once_its_gateway_has_been_heard_again` and `a_link_that_outlasts_its_gateway_by_a_moment_disproves_nothing`.

## Cost
The real exit of such a gateway goes unseen, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). So does that of a gateway which dies between sending its first message on a link and the anchor's reading it.

## Independent check
Three of the tests fail if no exit is disbelieved. A late report from a paused anchor could disprove a real exit, which was [bug 270](bug-270-paused-anchor-disproves-an-exit.md).
With real processes, a gateway was killed 16 times in a row, each time within half a second of a restart after the first, and its response was still cancelled.
