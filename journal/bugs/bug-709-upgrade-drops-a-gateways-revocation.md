# Bug 709: an upgrade drops a revocation that only a gateway's machine holds (open)

## How it showed
An independent check of the operator's tools found it. A key that was revoked there in an outage works at every other gateway afterwards.

## Cause
Anchors add their folders' revocations to the new ledger, but a machine with only a gateway passes on nothing.

## What was tried
A fix was begun, but was not finished in time. Until there is one, revoke the key again on a server.

## Test
It has none.
