# Bug 158: a thief who is the first to be met at a server's address gets the new certificates (open)

## How it showed
An independent check stopped a server, deleted `servers.json` from the others, and answered at that server's address with a stolen `anchor.pem`.
The anchors pinned the thief's key, and `secrets rotate --revoke-old` sent it the new certificates. A command that is given `--recipients`, as in the runbook, is safe.

## Cause
Without `--recipients`, the command trusts the first server that was met at each address. The thief needs a good `anchor.pem` before that meeting, which takes
place when a server joins, when the cluster starts afresh, and just after a revocation. The thief must also keep that address from then on.

## What was tried
Anchors now [pin only the addresses that the operator gave](bug-157-thief-joins-before-the-removal.md), and
[trust neither key](bug-159-old-disk-proves-a-server.md) once any of them has met two at one address. That leaves a thief whom no anchor ever gets past.
Such a thief has all that the server has, except a key that no one has seen yet, so only the operator can tell them apart. `join` could carry that key to
its inviter, but that would not cover a fresh start or a cluster that was set up by hand. The one whole cure is to refuse every `--revoke-old` that has no
`--recipients`. That was not done, because the documented command would then fail on every healthy cluster.

## Test
`a_thief_who_is_met_in_a_servers_place_gets_no_certificates_though_none_are_named` is expected to fail.
