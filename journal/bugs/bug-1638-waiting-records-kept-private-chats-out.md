# Bug 1638: records that could not expire kept new private chats out

## How it showed
It was the stated cost of the fix for [bug 1343](bug-1343-missed-turns-are-lost-with-their-gateway.md), and a review of the journal listed it as a bug. While one cell was out of the directory's reach, no record of a private chat expired. Once their room was full, every cell refused new private chats.

## Cause
The unread cell might have run a later turn of any chat, and that chat's record was all that kept its next turn private.

## What was tried
Since a later turn is now private [by its history](../known-histories.md), records that were over a day old were allowed to expire once half of their room was full.
A second reading showed that this broke P19. A chat can go on for over a day only in the unread cell. If its record then gives way, and its first question is asked again with no request for privacy, that question is open.
A refusal is the safe side, so the change was taken back, and the bug is open. `cells forget` ends the wait.

A cure might let the records expire, and run every chat as private until the cell has been read, as `cells forget` does for a day.

## Test
`records_that_wait_for_an_unread_cell_never_keep_a_new_private_chat_out` is expected to fail.
