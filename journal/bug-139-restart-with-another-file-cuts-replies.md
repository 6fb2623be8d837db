# Bug 139: restarting every anchor with another model's file cuts the running replies

This is open.

## How it showed
An operator stops every anchor while a reply is running, and starts them with another `--model` file. The reply is cancelled where it stood. If the vocabulary differs, the tokens that it had delivered are erased too.
Starting the old model again does not bring it back.

Such anchors should either refuse and change nothing, or make the same orderly change as `draftmesh model`, which lets accepted replies finish. This breaks D12 in [the list](../docs/verdicts.md).
[The guide](../docs/operating.md) says to let the replies finish first, and a change that follows it cuts none.

## Cause
The fix of [bug 17](bug-17-another-model-spells-old-tokens.md) makes the change as soon as one anchor joins with the new file, since no anchor has the old model any more.

## What was tried
No change has been tried. The ledger could refuse the new model while a reply is unfinished. But if the old file is gone, the cluster could then never start again, so that needs a way for the operator to give the replies up.

## Test
`a_restart_with_another_file_cuts_no_accepted_reply`, which is expected to fail.
