# Bug 262: a copy of a pilot's folder sent a revocation to that server's thief

## How it showed
An independent check of [bug 261](bug-261-thief-removes-the-other-anchors.md) copied a pilot's secrets folder, and grew the cluster to three. The first server was then stolen, and began a cluster of its own.
`secrets rotate --revoke-old`, run from the copy without `--recipients`, sent certificates to the thief alone and reported success. The two honest anchors stopped serving, and the copy could no longer reach them.
The runbook's command, which has `--recipients`, was safe.

## Cause
The command doubts a list of anchors that lacks one which its folder knows. This folder knew of no server but the stolen one.

## Fix
Without `--recipients`, a lone recipient must be the server on which the folder is installed. The command compares the pinned fingerprint with that of the key in the data folder that `init` puts beside it.
A pilot can still run the plain command on its own server.

Someone who restores a whole image of the pilot, data folder included, is on that server as far as any node can tell. That is [bug 137](bug-137-restored-pilot-gives-up-its-commits.md).

## Test
`a_copy_of_a_pilots_folder_sends_no_certificates_to_the_thief_of_that_server`, with real processes. Without the fix the thief gets the certificates.

## Cost
A lone anchor's certificates need `--recipients` to be revoked from another machine, or if its folders are not where `init` puts them. No format has changed.

## Independent check
There has been none.
