# Bug 158: a thief who was the first to be met at a server's address got the new certificates

## How it showed
An independent check stopped a server, deleted `servers.json` from the others, and answered at that server's address with a stolen `anchor.pem`.
The anchors pinned the thief's key, and `secrets rotate --revoke-old` sent it the new certificates. A command that was given `--recipients`, as in the runbook, was safe.

## Cause
Without `--recipients`, the command trusted the first server that was met at each address. Such a meeting took place when a server joined, when the cluster
started afresh, and just after a revocation.

## Fix
A meeting now pins no server (`secrets/src/folder/pins.rs`). Pins have two sources, and a thief can influence neither:
- `init` and `invite` make each server's key, and pin it. `join` gets the key and the pins on its invitation's connection, which no certificate of the cluster's can intercept.
  `init` makes every founder's key before it hands any out, so each founder knows all the others.
- A revocation replaces the record with its recipients, in its own folder and in theirs. The authority signs a digest of that list in the anchors' certificate,
  so whoever passes the certificates on cannot change it. The list is written before the certificates, so a command that was interrupted can be run again.

If a member has no pin, the command changes nothing and asks for `--recipients`.

## Test
- `a_thief_who_is_met_in_a_servers_place_gets_no_certificates_though_none_are_named` was expected to fail. It repeated the command until that succeeded, which it
  must never do beside this thief. It now requires a refusal of every attempt, and still fails if the thief is sent certificates.
- `a_thief_who_takes_an_invited_servers_address_before_it_starts_gets_no_certificates`
- `every_founder_can_revoke_and_so_can_every_recipient_of_a_revocation`
- The two tests in `pins.rs` replace two that described the pinning of the first server to be met.

The first two fail against the program as it was before. The cases of bugs 34 to 36 were run again, and held.

## Cost
The first revocation needs `--recipients` in a cluster that was set up by hand or started afresh. So does the next one after `invite` has named a server that
was a member already, even if that invitation was never used. An invited server's key passes through its inviter's memory. `init` and `join` write in the data
folder. An invitation's bundle and the request that installs certificates have one more field each.

## Independent check
The check found that the inviter writes no invited server's key to its disk, and that the changed tests are as strict as the old ones. It read the systemd units and the compose file, and ran neither.
The command's container has the data volume, and the key is given to the anchor's user. It found two new faults, which are [bug 210](bug-210-invitation-gives-too-much.md).
