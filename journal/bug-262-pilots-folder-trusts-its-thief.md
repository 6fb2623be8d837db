# Bug 262: a copy of a pilot's folder sent a revocation to that server's thief

This is still open for a copy that has the pilot's own key too.

## How it showed
An independent check of [bug 261](bug-261-thief-removes-the-other-anchors.md) copied a pilot's secrets folder, and grew the cluster to three. The first server was then stolen, and began a cluster of its own.
`secrets rotate --revoke-old`, run from the copy without `--recipients`, sent certificates to the thief alone and reported success. The two honest anchors stopped serving, and the copy could no longer reach them.
The runbook's command, which has `--recipients`, was safe.

## Cause
The command doubts a list of anchors that lacks one which its folder knows. This folder knew of no server but the stolen one.

## Fix
Without `--recipients`, a list of one server, under however many numbers, must name the one on which the folder is installed. The command compares the pinned fingerprint with that of the key in the data folder that `init` puts beside it.
A pilot can still run the plain command on its own server.

A copy that has the pilot's `server.pem` in its usual place passes for that server, and the bug then shows as before. It needs nothing else from the data folder, which operators are told not to back up.
A restored image of the pilot is such a copy, and cannot know that it is old: see [bug 137](bug-137-restored-pilot-gives-up-its-commits.md).
Asking every pilot for `--recipients` would close that case, and would break the plain command that the guides give for one. It has not been tried.

## Test
- `a_copy_of_a_pilots_folder_sends_no_certificates_to_the_thief_of_that_server`, with real processes. Without the fix the thief gets the certificates.
- `a_server_that_is_listed_twice_is_still_a_lone_one`, which fails if entries are counted.
- `a_copy_with_the_pilots_own_key_sends_no_certificates_to_its_thief_either` is expected to fail.

## Cost
A lone anchor's certificates need `--recipients` to be revoked from another machine, or if its folders are not where `init` puts them. No format has changed.

## Independent check
It ran a release build of 7f62e5f as real processes, and **found a way round the fix**. It did not run the test above, with the fix or without it.

- **The first case** is refused now. The thief got nothing, and both honest anchors served on.
- **Other paths to the copy** were refused too: `.`, two other relative paths, a symlink, and a copy beside the second server's own folders, where the command finds that server's key.
- **`--recipients` works from the copy.** With the two honest anchors named, they served on and the thief got nothing. An honest pilot could be named from a copy too, after the plain command had been refused.
- **A pilot's plain command works on its own server**, by its full path, by the same relative paths and symlink, and with a symlink for its data folder. With the secrets folder itself moved and replaced by a symlink,
  the command stopped before this check, since it looks for the authority's key beside the real folder.
- **A copy with the pilot's `server.pem`** sent certificates to the thief, and the honest anchors stopped serving. This file had said that it takes a whole image.
- **A thief who lists a second anchor at another address** was refused.
- **A thief who lists a second anchor at the stolen server's own address got the certificates.** It gave its lone cluster a new `cluster-id`, and started another process with
  `anchor --id 7 --join STOLEN:7400 --address STOLEN:7400`, listening elsewhere. The plain command, run from the copy, sent to anchor-0 twice and reported success, and both honest anchors stopped serving.
  `ensure_not_a_lone_stranger` counted entries, and not servers. It now compares their fingerprints, and refuses that thief. A second check read that change, and ran the thief's case again with the same result.
