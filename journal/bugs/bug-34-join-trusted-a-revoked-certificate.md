# Bug 34: `join` trusted a revoked certificate

## How it showed
An independent check revoked a stolen server's certificate, invited a replacement, and put the thief on the path of `join`. The thief learnt
the invitation, and fetched the new secrets with it. It also had `join` write a file of its choice, as root.

## Cause
An invitation carried the cluster's authority, so `join` believed any anchor's certificate that had ever been issued. A new server knows of no
revocation. `join` then joined the names that it was sent to its folders without looking at them.

## Fix
`init` and `invite` make an authority of their own for each run, and keep its key in memory. The invitation carries that one. Pinning the
inviter's `anchor.pem` would not have been enough, since every anchor has the same one.

Before it writes anything, `join` checks that each secret has one of the names of a secrets folder, and that each model has a plain file name.

## Test
- `join_says_nothing_to_another_holder_of_the_anchors_certificate`
- `a_bundle_may_name_only_plain_files_and_known_secrets`
- `join_leaves_a_server_of_another_cluster_as_it_is` guards a check that had to move, since the invitation no longer names the cluster.

## Independent check
An independent check repeated the attack and read what else `join` takes from the inviter, and found nothing. But a gateway could choose what `invite` sent ([bug 87](bug-87-gateway-replaces-the-anchors-files.md)).
