# Bug 228: a client that waited on a hung gateway was refused until that gateway's exit had been seen

It was left from [bug 195](bug-195-hung-gateway-is-killed.md). No token was wrong, but an accepted request failed.

## How it showed
A gateway is paused or cut off for longer than `--grace`, and then dies where no node sees it: its machine reboots, or no anchor runs there and its successor has not started within about a second.
A client that had waited there repeated its request through another gateway, and got `stream_cancelled`.

## Cause
To the anchors, that gateway is only silent, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). The repeat looks like that of a client which left a silent gateway long ago, and is owed the error.
The two cannot be told apart, and both were refused.

## Fix
Where they cannot be told apart, both are now served. A reply that is lost is worse than one that is given late to the client that asked for it.

Each heartbeat lists the gateways whose locks its anchor can see. A gateway that is on the list of a live anchor has not died, or its exit is about to be reported, so a late repeat is refused as before.
Any other gateway is *out of sight*. While it holds an abandoned stream, a repeat, a resume or a read of the events through another gateway revives that stream (`state/exits.rs`).

An anchor may be lost together with the gateway. So a request that has waited a second for the report of an exit also waits until that anchor has been heard again or evicted.

## Test
- With whole anchors, `a_client_that_waited_on_a_hung_gateway_can_resume_when_that_dies_unseen`, which used to be expected to fail.
- `a_client_can_resume_once_the_anchor_that_would_have_seen_its_gateways_exit_is_lost`
- `a_gateway_that_is_out_of_sight_reopens_no_stream_that_it_has_released`

The anchors in the ledger's other tests now see their gateways' locks. So do those in the tests of bugs [271](bug-271-late-reads-fill-a-link.md), 315 and 316, whose reads would otherwise not wait.

## Cost
A client that left long ago gets its reply too, if its gateway is silent and out of sight. That is now part of [bug 227](bug-227-client-that-left-a-hung-gateway.md). A gateway that runs releases its streams within a moment,
and they then stay cancelled. A heartbeat and the ledger's record of an anchor each have one more field.

## Independent check
A first check agreed that the two repeats cannot be told apart, and the bug was left open. A second noted that bug 195 had already settled the same doubt in favour of the client that never left, and wrote this fix.
It has not been tried with real processes on separate machines.
