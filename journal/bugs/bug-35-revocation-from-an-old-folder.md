# Bug 35: `rotate --revoke-old` from an old folder spared the stolen certificate

## How it showed
An independent check ran the command from a copy of the secrets folder that was one generation behind. It said that every earlier certificate was
revoked, and the stolen `anchor.pem` could still drain an anchor. By reading, the check also found that the command rewrote the authority's key
file between its two steps, so that with the key on a read-only medium it always failed before it revoked anything.

## Cause
The command numbered the new generation from its own folder alone. A folder accepted certificates of the generation that it had already, and did
not look at whether they lowered the oldest valid one.

## Fix
- Each anchor reports its generation, and the command starts from the latest number and the latest revocation among them.
- An interrupted rotation may have reached only the server that is later stolen. So a number is also never less than the seconds since 2025, and a revocation
  adds a day to that, for clocks that differ. A wrong clock costs only this second defence.
- A folder takes only later certificates that undo no revocation, and `join` undoes none either.
- `--revoke-old` fails if it knows of no anchor. It used to report a revocation that had reached nobody.
- The key's file is written only when its names change, and before anything is issued.

## Test
- `a_revocation_from_an_old_folder_covers_the_certificates_that_it_has_not_seen`
- `a_folder_takes_only_later_certificates_that_undo_no_revocation`
- `a_revocation_that_reaches_no_anchor_fails`
- `an_authoritys_key_that_cannot_be_written_revokes_but_adds_no_name`

## Cost
An anchor's answer to an operator's command has two more fields. `--revoke-old` takes a second longer, since it now lets the anchors notice the
revocation before it reports it.

## Independent check
An independent check repeated the revocation from an old folder, and read how generations are chosen and installed. It found nothing.
