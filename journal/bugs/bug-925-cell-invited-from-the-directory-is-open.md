# Bug 925: a cell invited from the directory lacks the service's privacy (open)

## How it showed
An independent check of the operator's tools found it. Every anchor was private, but terminals drafted chats in a cell that was invited from a machine of the directory.

## Cause
`cells invite` passes on only the inviter's settings file, and `Ledger::peer_access` counts only the cells that are listed.

## What was tried
One cell's restriction now binds the others, so the first case passes. But the new cell is private only on the first cell's word: after `cells forget 0`, it is open, with no warning. No fix for that was tried.

## Test
It has none.
