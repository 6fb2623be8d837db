# Bug 1616: clients trusted a stolen gateway's certificate for ever

## How it showed
A reading of SECURITY.md found it, and an independent check confirmed it. After `secrets rotate --revoke-old`, a client with the current `authority.pem` sent its key to the holder of the revoked certificate.

## Cause
One authority signed every certificate. Nodes and terminals refuse earlier generations by their serial numbers, but no browser or SDK knows of that rule, and the certificates do not expire.

## The rule
After a revocation, the authority that clients are given has signed no revoked certificate.

## Options
| option | verdict |
|---|---|
| a list of revoked certificates, or OCSP | not built: SDKs check neither, and browsers go on if a thief blocks the request |
| certificates that expire soon | not built: the authority's key would have to stay online |
| replace the one authority | not built: every join token holds it, so all terminals would stop during the theft |
| narrow the old authority's names, and add a second to the file | not built: Java ignores a root's name constraints, and many importers take only a file's first certificate |
| have the old authority sign the new, so that clients go on meanwhile | not possible: the old one allows no intermediate |
| **a new authority for clients at each revocation** | built |

## Fix
The last step of a revocation issues each certificate twice, for one key. One set is from the cluster's authority, and is shown on links and to terminals. The other is from a new authority, and is shown to browsers, API clients and Prometheus.

The three `.pem` files keep their names, so backups, invitations and clients' settings need no change. Their ordinary blocks are the clients' set. The cluster's set is in a line above them, which other programs skip (`link/src/tls/two_parts.rs`).

The new authority's key is derived from the cluster authority's key and the oldest valid generation. Later rotations therefore keep it, even from an old or read-only copy of the key's file. That needs the `p256` crate, since `ring` cannot make a key from given bytes.

An installation has one authority until its operator next revokes, even if it has revoked before.

## Cost
From a revocation on, clients refuse the gateways until they have the new file. While a recipient runs 0.4.0, which would refuse such files, the command revokes as it used to and says that it must be run again. A folder with two sets cannot go back to 0.4.0.

## Test
`each_revocation_gives_clients_an_authority_that_has_signed_no_revoked_certificate`.
