# Bug 1007: `restore` opened private chats to peers

## How it showed
An independent check of the operator's tools made a chat private, lost every server and restored a backup. Open peers then drafted that chat's later turns.

## Cause
Only a recovery or a choice noted that records of private chats might be lost. A ledger that was founded anew did not, after a restore, after starting afresh, or on a pilot's empty disk.

## Fix
The first anchor to join a new ledger commits that note if its secrets folder shows a predecessor: the folder's keys are those of another ledger, or come from a backup. `keys.json` records the latter, so every server that `join` sets up knows it, and none serves before the note.

It costs peers' drafts of later turns for a day after each of those steps.

## Test
`continued_chats_stay_private_after_a_restore_and_after_starting_afresh`
