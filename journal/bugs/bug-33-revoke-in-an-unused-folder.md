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

The folder could also take an earlier revocation of the same key for this one's commit. So the command adds a marker: a
revoked key that no one holds. Once that is committed, the folder has every change from before the command began.

## Test

- `a_revocation_in_a_folder_that_no_node_uses_is_written_there_but_fails`
- `a_revocation_in_an_old_folder_also_withdraws_the_key_that_has_the_name_by_now`
- `an_earlier_revocation_of_the_name_is_not_taken_for_the_commit_of_this_one`

## Cost

A script that revokes a key while it prepares a folder now gets a failing status. Each run of the command leaves one
more revoked key, which no list shows, in the ledger and the folders.

## Independent check

A node that was catching up could show an earlier revocation of the key, and the command then succeeded although the
name had passed to another. The marker mends that.
