# Bug 639: a forgotten cell's key got a second reply

## How it showed
It was a known issue of version 0.2. An independent check of the cells showed it: a repeat got 410 after `cells forget`, and 200 once the directory had been replaced.

## Cause
Only the directory's claims stood in for the cell's tombstones.

## Fix
They are handed to the other cells as tombstones, as in [bug 723](bug-723-forgotten-cells-private-chats.md).

That left the case in which the cell and the directory are lost together. The directory now copies each new claim to a second cell, and `cells forget` reads those copies if it has never read the lost cell.

| option | verdict |
|---|---|
| Only refuse every new key after such a loss. | No repeat would learn that its reply is gone. |
| Answer a gateway only once the copy is committed. | Every keyed request would wait for another site, and must still go on when no second cell answers. |
| **Send the copy as the gateway is answered.** | Chosen. It takes one commit, and the first token three. |

A key was still lost if all three of its copies were, or if no second cell could be reached when it was claimed. The survivors cannot tell: a cell that was cut off just before the loss has seen the same as one that was not.
So after a cell is forgotten unread, a key that has no claim gets 503 for as long as that cell's keys would have got 410. Clients can go on with no key, or with the prefix that they are offered, as they have since the directory was lost. `cells forget --accept-repeats` ends the wait.

## Cost
`cells forget` needs another cell that answers. Each cell keeps about an hour of another's claims, and at most a million. It commits one more entry for each batch of them. Neither was measured.
After a double loss, clients that choose their own keys are refused for half an hour more.

## Test
`a_forgotten_cells_keys_and_private_chats_outlast_the_directory`, `a_cell_is_not_forgotten_while_no_other_can_take_over_its_records` and `a_key_gets_no_second_reply_after_its_cell_and_the_directory_are_lost_together`.
`a_key_gets_no_second_reply_after_a_double_loss_although_no_second_cell_took_its_copy` covers a missing copy.
