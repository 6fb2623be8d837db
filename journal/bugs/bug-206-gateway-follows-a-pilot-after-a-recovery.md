# Bug 206: after a forced recovery, an intact server's gateway could still use a restored pilot

## How it showed
An independent check of [bug 177](bug-177-gateways-follow-a-restored-pilot.md) grew a pilot to three servers, forced a recovery on the other two, and stored a response. It stopped all three, and started the first from an image of its
time alone, together with the second server's gateway. That gateway gave 404 for the response until its own anchor was back.

## Cause
The gateway compared memberships only within one generation of the ledger. Its server had recorded one from after the recovery, and the pilot's was from before.

## Fix
A lone anchor is also ignored if the recorded membership is of a later generation of its cluster.

## Test
`a_gateway_that_starts_uses_no_pilot_from_before_a_recovery_that_its_server_recorded`

With the new rule switched off, that test failed, since the gateway counted the restored pilot as serving. The test of bug 177's rule beside it still passed.

## Cost
That of bug 177, which now also applies after a forced recovery.

## Independent check
The test fails with the fix switched off. A second check ran the case with real processes, asking for the page's settings in place of a stored response. With the fix switched off, the gateway answered from the restored pilot.
With it, the gateway gave 503, and served again once the other two anchors were back. By reading, a lone anchor that serves after a later recovery, or in another cluster, is not ignored by the new rule.
