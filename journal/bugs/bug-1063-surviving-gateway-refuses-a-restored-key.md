# Bug 1063: a gateway that survives a restore refuses a key that `restore` listed as working

## How it showed
An independent check of the fix of bug 965 revoked a key after a backup, and restored that backup. The restored servers accepted the key, but a gateway on another machine gave 401, and nothing said why.

## Cause
The gateway keeps every revocation that it has heard of, and `restore` does not ask gateways.

## Fix
This is open, and no fix has been tried. The revocation should stay in force, so the cure is to tell the operator of it. `anchors choose` lists it, and repeats or declines it.

## Test
`a_gateway_that_survives_a_restore_says_why_it_refuses_a_restored_key` is expected to fail. Its gateway starts with a revocation that the restored ledger lacks.
It refuses the key, and neither the refusal, `/health` nor `/operator/keys` mentions a revocation. The test does not run `restore` itself.
