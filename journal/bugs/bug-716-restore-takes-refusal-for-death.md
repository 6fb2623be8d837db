# Bug 716: `restore` takes anchors that refuse its certificate for dead

## How it showed
An independent check of the operator's tools found it. With a backup from before a revocation, it set the server up and hung.

## Cause
A failure to ask an anchor counted as its absence.

## Fix
An anchor that runs but cannot be asked counts as alive, and `restore` refuses before it writes anything.

## Test
`an_anchor_that_refuses_the_backups_certificate_or_is_paused_counts_as_alive`
