# Bug 926: a backup to a symbolic link leaves the safe copy old (open)

## How it showed
An independent check of the operator's tools found it. `backup LINK` succeeded, replaced the link by a file, and left its target unchanged.

## Cause
The earlier backup is read through the link, but the new one is renamed over it.

## What was tried
No fix was tried. Resolving the link before the write should cure it.

## Test
It has none.
