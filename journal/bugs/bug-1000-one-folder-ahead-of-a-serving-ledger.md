# Bug 1000: no command brought back the keys that one anchor's folder had

## How it showed
An independent check of the core rolled back two servers, and only the data folder of the third. That anchor waited, and advised `recover`, which was refused since the others served. `choose` left it waiting, and lost the key.

## Cause
Only a recovery imported secrets folders.

## Fix
`choose` lists and imports the keys and the page that its anchors' folders have from the very ledger that is kept. That ledger had confirmed them, so nothing passes between two ledgers. The anchor's advice names `choose` too. It costs one more read of each folder.

## Test
`a_choice_brings_back_the_key_for_which_one_anchor_refuses_a_ledger_that_the_others_serve`.
