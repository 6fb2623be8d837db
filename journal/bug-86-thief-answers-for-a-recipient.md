# Bug 86: a thief on the path of `rotate --revoke-old` can answer for a recipient

This is open.

## How it showed
An independent check removed a stolen server's anchor, started it alone under the number of another, and led the connections for that other server to it.
`secrets rotate --revoke-old --recipients` then sent it the new certificates. The thief needs both the stolen `anchor.pem` and a way to intercept
the command's connections while it runs.

## Cause
Every anchor has the same certificate and key. So the command can tell that it has reached a holder of that key, but not which server.

## What was tried
- The command could check that each recipient has the number that the cluster lists for its address, or is in the same ledger. But the thief chooses its
  own number, and has a copy of the ledger.
- It could ask each recipient afterwards whether it has the certificates. But the thief can keep them and pass them on.

No check can work while the thief's copy of the secrets is the same as the recipient's. Each server needs a key of its own, whose public half the command
knew before the theft and from outside the ledger, which the thief can alter. `invite` usually runs without the authority's key, so it cannot certify such a key, and
existing clusters have none. That change has not been made.

What does work is to send nothing over the network. [The runbook](../docs/runbooks.md#a-secret-has-leaked) now says how: the command names only its own server, and the operator
copies the files to the others with SSH, which has a key for each server. The service pauses meanwhile.

## Test
`a_thief_who_answers_in_the_place_of_a_recipient_gets_no_certificates` is expected to fail.
`certificates_can_be_revoked_without_sending_the_new_ones_over_the_network` follows the other procedure.
