# Bug 951: the advice to move a restore led to another refusal

## How it showed
Seed 12 of the long form of the random sequences found it. A restore began on a bare server, and a survivor's `join` refused it for lacking a revocation of certificates. As advised, the operator ran `restore` on the survivor, which refused too.

## Cause
The first attempt had started anchors with the revoked certificates. Those cannot be asked whether they have a ledger, and so count as having one.

## Fix
The advice now says to stop them first. Passing over such an anchor would also pass over an old server that does hold the last ledger.

## Cost
None.

## Test
`a_restore_that_began_with_revoked_certificates_can_be_moved_as_its_advice_says`
