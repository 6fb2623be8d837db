# Bug 87: a gateway could replace the anchor's files, and so become an anchor

## How it showed
The gateway had been given a user of its own, who could not read `anchor.pem` but could write in the secrets folder. An independent check acted as that user in two ways.

- It replaced `authority.pem` with an authority of its own. After its next start, the anchor took that authority's certificates for an anchor's, and answered `anchors list`.
- It replaced `gateway.pem` with a link to `anchor.pem`. `invite` then sent the anchor's key to a new server as that server's `gateway.pem`.

## Cause
Whoever may write in a folder may replace any file there. The gateway needs to write only its copy of the keys.

## Fix
`init`, `join`, the package and the compose file make the folder sticky, so the gateway can replace only files that it has made. When it cannot replace `grants.json`, it writes
`gateway-grants.json`. Every reader merges the two, and the anchor deletes the second when it next writes the first.

The gateway can still make a file that is missing, as `cluster-id` is while a cluster starts afresh. So `invite` sends no file that belongs to another user than root or the
folder's owner.

A gateway that has been taken over can still hinder the anchor, by holding the folder's lock or by taking the name of a temporary file. A rotation then waits or fails, and does not report success.

## Test
- `a_gateway_cannot_replace_the_anchors_files`. Only as root can it act as another user; otherwise it checks the folder's mode.
- `a_gateway_that_may_not_replace_the_list_of_keys_still_records_a_revocation`

## Cost
The secrets folder may have one more file.

## Independent check
The code was read, and no way to the anchor's key was found. It suggests that a gateway which has been taken over can also take the name `survivors.json` before a removal, and so spoil that
server's record for [bug 85](bug-85-forced-recovery-hides-a-removal.md). Nothing was run.
