# Bug 1080: `privacy` that is loosened in the midst of an upgrade stays private (open)

## How it showed
An independent check of the clients changed `privacy` from private to open on every anchor of two cells, while one cell still had an anchor of 0.2.0. Both cells stayed private, also after another restart.

## Cause
Only a revision can loosen a recorded choice, and a cell's ledger counts revisions only once all its anchors are upgraded. The other cell and the directory had recorded the mixed cell as private. Its edit raised no revision, so it then inherited its own former value from them.

## What was considered
No fix was built, since each of these could show private chats to peers. The bug errs towards privacy, and costs only the peers' drafts.

| option | why not |
|---|---|
| Keep no lasting record of a cell that has no revisions. | Its level would be lost if it were forgotten or recovered during the upgrade. |
| Take such a cell's latest word, or count its first record as an edit. | A cell that went back to an image from before it was made private sends the same messages. |

The next edit ends it. Once the upgrade is finished, remove the `privacy` line on one server of that cell, and restart that server.

## Test
`a_level_is_loosened_although_its_cell_was_edited_in_the_midst_of_an_upgrade` is expected to fail. `a_level_that_outlasted_an_edit_in_mid_upgrade_gives_way_to_the_next_edit` covers the way out.
