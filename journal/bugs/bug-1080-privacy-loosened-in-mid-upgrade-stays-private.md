# Bug 1080: `privacy` that was loosened in the midst of an upgrade stayed private

## How it showed
An independent check of the clients changed `privacy` from private to open on every anchor of two cells, while one cell still had an anchor of 0.2.0. Both cells stayed private, also after another restart.

## Cause
Only a revision can loosen a recorded choice, and a cell's ledger counts revisions only once all its anchors are upgraded. The other cell and the directory had recorded the mixed cell as private. Its edit raised no revision, so it then inherited its own former value from them.

## What was considered
These fixes were not built, since each of these could show private chats to peers. The bug errs towards privacy, and costs only the peers' drafts.

| option | why not |
|---|---|
| Keep no lasting record of a cell that has no revisions. | Its level would be lost if it were forgotten or recovered during the upgrade. |
| Take such a cell's latest word, or count its first record as an edit. | A cell that went back to an image from before it was made private sends the same messages. |

## Fix
[Release 0.2 is now refused](../shutting-out-0.2.md), and no anchor starts under version 20, so every edit that this release takes in has a revision.

A level that was edited under release 0.3 in that state is stored as private, and stays so until the next edit. Remove the `privacy` line on one server of that cell, and restart that server.

## Test
`a_ledger_that_is_too_old_is_raised_without_an_absent_member_but_only_as_far_as_it_must_be` shows that nothing is committed under the old version.
`a_level_that_was_edited_under_version_20_stays_private_until_the_next_edit` covers the stored case.
