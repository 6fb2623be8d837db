# Bug 720: a stale Revoke dialog revoked another operator's new key

An independent check of the pages found it. One operator opened Revoke for `app`. Another revoked `app` and made a new one, and the first then confirmed.

## Cause
A revocation named its key only by a name, which can be used again.

## Fix
The dialog also sends the key's id. The gateway catches up with the ledger, and gives 409 if the name now belongs to another key. The ledger itself still revokes by name, so a key that is both
revoked and replaced while that one request is in flight is ordered before it.

## Test
"a dialog that was opened for a key spares a later key of the same name", in `browser/forms.test.js`.
