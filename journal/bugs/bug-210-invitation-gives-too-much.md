# Bug 210: an invitation could leak a server's key, and an inviter could choose where root writes

The fix of [bug 158](bug-158-thief-at-the-first-meeting.md) caused both.

## How it showed
An independent check broke off a `join` after it had received its files. The same invitation then worked on the real server, which got the same key. A thief who had seen
an invitation could so hold a server's own key, and answer for that server in a revocation, even one with `--recipients`.

The check also changed `data` in the inviter's settings. `join` wrote the key in that folder. Under systemd it would also have given the whole folder to the anchor's user, even if it was `/etc`.

## Cause
An invitation kept its key when a transfer failed. And `join` took the data folder from the settings that it had just been sent.

## Fix
After a failed transfer, the inviter makes and pins a new key. `init` and `join` write the key only in `/var/lib/draftmesh`.

## Test
Both failed without the fix.

- `a_thief_who_breaks_off_a_join_does_not_have_the_key_of_the_server_that_joins_next`
- `an_inviter_cannot_choose_the_folder_in_which_join_writes_the_key`

## Cost
A founder that joined before another's failed attempt has a pin of the key that was given up. Once it has met the real server, the first revocation needs `--recipients`.
So does the first after a server has joined with another data folder in its settings.

## Independent check
On a release build, two thieves in turn broke off a `join` with one invitation, and the real server then used it. All three had different keys, and the inviter and the real server had the same pins.
The choice of the data folder was only read, and nothing was run under systemd. A thief who has an invitation still gets the secrets that all the servers share.
