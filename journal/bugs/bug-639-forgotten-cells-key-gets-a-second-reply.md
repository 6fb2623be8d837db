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
| Refuse every new key for 45 minutes after such a loss. | It would stop most clients to protect a few repeats. |
| Answer a gateway only once the copy is committed. | Every keyed request would wait for another site, and must still go on when no second cell answers. |
| **Send the copy as the gateway is answered.** | Chosen. It takes one commit, and the first token three. |

A key is still lost if all three of its copies are, or if the first two are lost and no second cell could be reached when it was claimed.

## Cost
`cells forget` needs another cell that answers. Each cell keeps about an hour of another's claims, and at most a million. It commits one more entry for each batch of them. Neither was measured.

## Test
`a_forgotten_cells_keys_and_private_chats_outlast_the_directory`, `a_cell_is_not_forgotten_while_no_other_can_take_over_its_records` and `a_key_gets_no_second_reply_after_its_cell_and_the_directory_are_lost_together`.
`a_key_gets_no_second_reply_after_a_double_loss_although_no_second_cell_took_its_copy` shows what is left, and is expected to fail. No test loses all three copies, which takes a third cell.
