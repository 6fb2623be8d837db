# Bug 86: a thief on the path of `rotate --revoke-old` could answer for a recipient

## How it showed
An independent check removed a stolen server's anchor, started it alone under the number of another, and led the connections for that other server to it.
`secrets rotate --revoke-old --recipients` then sent it the new certificates. The thief needed both the stolen `anchor.pem` and a way to intercept
the command's connections while it ran.

## Cause
Every anchor has the same certificate and key. So the command could tell that it had reached a holder of that key, but not which server. No check of
numbers or ledgers can help, since the thief chooses its own number and has a copy of the ledger.

## Fix
Each anchor makes a key and a self-signed certificate, in its data folder because secrets folders are copied (`secrets/src/server_key.rs`). It shows that
certificate to a dialler that asks for it by name. The command checks the certificate's fingerprint, and then dials with it as the only root
(`link/src/tls/server_key.rs`). So TLS ends at that server, and a relay reads nothing. Every recipient is checked before anything is changed.

The command learns the fingerprints in one of two ways:
- `--recipients` must give one with each address. The operator reads it on that server, with `secrets fingerprint`. The runbook for a theft does this.
- Otherwise it takes them from its secrets folder. An anchor records there the first fingerprint that it sees at each listed address (`anchor/src/pins.rs`),
  and only a revocation clears that record. `--recipients` never uses the record, since a replacement may have the stolen server's address.

The second way trusted the first meeting, until the fix of [bug 158](bug-158-thief-at-the-first-meeting.md) changed how keys are made and recorded.

## Test
- `a_thief_who_answers_in_the_place_of_a_recipient_gets_no_certificates` was expected to fail, and now passes.
- `a_thief_who_passes_on_a_recipients_own_answers_gets_no_certificates` tries both ways, against a thief who shows the right certificate.
- `a_folder_that_has_met_no_server_revokes_only_once_it_is_given_their_fingerprints`
- `a_meeting_pins_no_server_and_casts_doubt_until_certificates_are_revoked` and `a_server_keeps_its_key_until_that_is_damaged`

The four older tests that use `--recipients` now give fingerprints, since the flag needs them. The test of bug 35 waits for the record before it copies the folder.
The cases of bugs 34 to 36 were run again with their old command lines, and held.

## Cost
An anchor's answer to an operator's command has one more field, and the data and secrets folders have one more file each. An anchor reads its secrets folder five more times a second.
`--revoke-old` needs `--recipients` if its folder has met no server, or if a server's data folder has been emptied since the last revocation.

## Independent check
An independent check got new certificates by joining before the removal ([bug 157](bug-157-thief-joins-before-the-removal.md)), with an old disk of a server
([bug 159](bug-159-old-disk-proves-a-server.md)), and by being met first at a server's address (bug 158). It also started afresh from secrets
folders that efa2275 had made, and followed that release's runbook. The thief was shut out, or the command changed nothing and asked for `--recipients`.
A revocation works with the authority's key on a read-only mount. If a recipient's secrets folder is read-only, the command names that file and revokes nothing.
The cases of bugs 34 to 36 held. The tests that now give fingerprints assert all that they did before.
