# Bug 33: `secrets revoke` succeeded in a folder that no node used

## How it showed

An independent check founded a cluster from a copy of a secrets folder, and ran `secrets revoke` on the original. The
command printed nothing and succeeded, and the key still worked.

## Cause

The command took a folder that no node had used for one whose cluster did not exist yet, and did not wait for a commit.

## Fix

The command now fails there, and says that no cluster has been told. It still writes the revocation, so a cluster that
is founded from the folder later refuses the key. It may be repeated until the revocation is committed.

A folder can also be out of date, as a gateway was in [bug 32](bug-32-revocation-that-revoked-nothing.md). So after the
commit the command looks again, and revokes any key that the folder has since learnt has the name.

## Test

- `a_revocation_in_a_folder_that_no_node_uses_is_written_there_but_fails`
- `a_revocation_in_an_old_folder_also_withdraws_the_key_that_has_the_name_by_now`

## Cost

A script that revokes a key while it prepares a folder now gets a failing status.
