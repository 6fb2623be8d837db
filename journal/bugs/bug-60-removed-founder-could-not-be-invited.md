# Bug 60: the founder with the highest number, once removed, could never be invited again

## How it showed
An independent check removed anchor 2, wiped its server and invited it under the same name. `join` succeeded, the anchor said again and again that it
had been removed, and `invite` went on waiting.

## Cause
`invite` chose the number after the highest that was listed, which was 2 again. It then found that number and name among the founders in its own
settings, and wrote a founder's settings, with which an anchor never asks to be added. Two invitations at once also got the same number.

## Fix
The ledger chooses the number, above that of every anchor that is listed, has been invited or removed, or is in the inviter's settings. A new server
therefore always gets the settings of one that joins. A server that is invited twice before it has joined keeps its number.

## Test
- `a_removed_founder_is_invited_again_under_a_new_number`
- `no_number_is_given_to_two_servers_or_to_one_that_was_removed_under_it`

## Cost
The ledger has one more command. Inviting a new server now fails while the cluster has no quorum; before, it waited. Setting up a listed server again still needs none.

## Independent check
An independent check repeated the case, and read how numbers are chosen after removals and repeated invitations. It found nothing.
