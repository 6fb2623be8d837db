# Bug 717: a repeated `restore` reports three servers and has made one

## How it showed
An independent check of the operator's tools found it. An interrupted restore of a pilot was run again with three names.

## Cause
The second run took the first one's set-up for its own.

## Fix
The record of an unfinished restore has a digest of the backup and the flags. A run that differs sets up again, and the outcome is checked.

## Test
`an_interrupted_restore_can_be_repeated_with_other_servers`
