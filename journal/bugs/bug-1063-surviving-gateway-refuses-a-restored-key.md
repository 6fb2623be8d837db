# Bug 1063: a gateway that survives a restore refuses a key that `restore` listed as working

## How it showed
An independent check of the fix of bug 965 revoked a key after a backup, and restored that backup. The restored servers accepted the key, but a gateway on another machine gave 401, and nothing said why.

## Cause
The gateway keeps every revocation that it has heard of, and `restore` does not ask gateways.

## Fix
This is open, and no fix has been tried. The revocation should stay in force, so the cure is to tell the operator of it. `anchors choose` lists it, and repeats or declines it.

## Test
None.
