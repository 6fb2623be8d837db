# Bug 935: a backup omits the privacy that another server imposes (open)

## How it showed
An independent check of the fixes to backups and cells found it. One server's `privacy = "private"` bound the cluster. It was restored from another server's backup, and terminals drafted chats.

## Cause
`backup` saves this server's files, but not the ledger's `AccessTable`.

## What was tried
No fix was tried. Setting the privacy on the server that makes the backup avoids it.

## Test
It has none.
