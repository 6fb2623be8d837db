# Bug 262: a copy of a pilot's folder sent a revocation to that server's thief

## How it showed
An independent check of [bug 261](bug-261-thief-removes-the-other-anchors.md) copied a pilot's secrets folder, and grew the cluster to three. The first server was then stolen, and began a cluster of its own.
`secrets rotate --revoke-old`, run from the copy without `--recipients`, sent certificates to the thief alone and reported success. The two honest anchors stopped serving, and the copy could no longer reach them.
The runbook's command, which has `--recipients`, was safe.

## Cause
The command doubts a list of anchors that lacks one which its folder knows. This folder knew of no server but the stolen one.

## Fix
Without `--recipients`, the command refuses a list of one server, under however many numbers, and changes nothing. The operator must name the servers, and only the operator knows whether the pilot has grown.

A first fix let the plain command through if the pinned key was also in the data folder beside the secrets folder. Any image of the pilot passed that test, and its thief still got the certificates.

A stronger proof was considered and not built: the anchor would show that it is the process that runs on this machine's data folder, or would take the certificates from its folder and not from the network.
That can keep them from the thief. But an image that has been booted, with its anchor running, passes every such proof, since it [cannot know that it is old](bug-137-restored-pilot-gives-up-its-commits.md).
The command would revoke the certificates on that machine alone and report success, while the real anchors went on accepting the thief's. The image's folder could then no longer reach them to try again.

## Test
All but the last use real processes.

- `a_copy_of_a_pilots_folder_sends_no_certificates_to_the_thief_of_that_server`
- `a_copy_with_the_pilots_own_key_sends_no_certificates_to_its_thief_either`. With only the first fix, the thief gets the certificates.
- `a_restored_pilot_reports_no_revocation_that_the_other_servers_never_hear_of` boots the image. With only the first fix, the command reports success.
- `a_server_that_is_listed_twice_is_still_a_lone_one`, which fails if entries are counted.

`an_authoritys_key_that_cannot_be_written_revokes_but_adds_no_name` ran the plain command on a pilot. It now names the pilot in `--recipients`, and checks the same things.

## Cost
A pilot can no longer run the plain command, even on its own server. Its operator runs `secrets fingerprint` first, and passes the result in `--recipients`, as the refusal and [the guide](../../docs/operating.md) say.
`secrets rotate` without `--revoke-old` is as it was. No format has changed.

## Independent check
A check of the present fix followed the guides with real processes, and found no fault in the command. On a pilot the plain command was refused, also after a revocation, and the refusal named the anchor's address, `secrets fingerprint` and the form of `--recipients`.
The guide's command then worked: the pilot served on, and refused a copy of its old folder. With two servers of which one was stolen, the runbook's steps left the other serving alone. The stolen one could not be removed without a replacement, which the runbook
did not say. That is corrected, as are three passages that showed or promised the plain command where it is refused.

With the refusal switched off, the three tests that use real processes fail: in two the thief gets the certificates, and in the third the command reports success. With it they pass.

The check of the first fix ran a release build of 7f62e5f as real processes, and **found a way round the fix**. It did not run the test above, with the fix or without it.

- **The first case** is refused now. The thief got nothing, and both honest anchors served on.
- **Other paths to the copy** were refused too: `.`, two other relative paths, a symlink, and a copy beside the second server's own folders, where the command finds that server's key.
- **`--recipients` works from the copy.** With the two honest anchors named, they served on and the thief got nothing. An honest pilot could be named from a copy too, after the plain command had been refused.
- **A pilot's plain command works on its own server**, by its full path, by the same relative paths and symlink, and with a symlink for its data folder. With the secrets folder itself moved and replaced by a symlink,
  the command stopped before this check, since it looks for the authority's key beside the real folder.
- **A copy with the pilot's `server.pem`** sent certificates to the thief, and the honest anchors stopped serving. This file had said that it takes a whole image.
- **A thief who lists a second anchor at another address** was refused.
- **A thief who lists a second anchor at the stolen server's own address got the certificates.** It gave its lone cluster a new `cluster-id`, and started another process with
  `anchor --id 7 --join STOLEN:7400 --address STOLEN:7400`, listening elsewhere. The plain command, run from the copy, sent to anchor-0 twice and reported success, and both honest anchors stopped serving.
  The command counted entries, and not servers. It now compares their fingerprints, and refuses that thief. A second check read that change, and ran the thief's case again with the same result.
