# Bug 61: when a replaced server booted, gateways dropped its replacement

## How it showed
An independent check replaced a dead server with one of another name, and then switched the old one on for a few seconds. The gateways used only two of
the three anchors from then on, until they were restarted.

## Cause
The replacement had been given the old server's number. The old anchor told each gateway that number before the cluster refused it. The gateway concluded
that an address in its settings led to that anchor, and stopped dialling the address that the cluster listed.

## Fix
A gateway believes an anchor's number only while that anchor serves, which a retired one cannot do. So that it does not dial an anchor twice while that
one starts, it never adds a listed address that its settings have already. `invite` also no longer reuses numbers ([bug 60](bug-60-removed-founder-could-not-be-invited.md)),
but an operator still can.

## Test
`a_replaced_server_that_boots_does_not_displace_the_anchor_that_has_its_number`

## Independent check
An independent check repeated the case with real processes, and every gateway kept all three anchors.
