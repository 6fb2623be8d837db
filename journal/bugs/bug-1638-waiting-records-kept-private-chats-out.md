# Bug 1638: records that could not expire kept new private chats out

## How it showed
It was the stated cost of the fix for [bug 1343](bug-1343-missed-turns-are-lost-with-their-gateway.md), and a review of the journal listed it as a bug. While one cell was out of the directory's reach, no record of a private chat expired. Once their room was full, every cell refused new private chats.

## Cause
The unread cell might have run a later turn of any chat, and that chat's record was all that kept its next turn private.

## Fix
A later turn is now private [by its history](../known-histories.md). Records still wait for an unread cell while they fill under half of their room. Beyond that, those that are over a day old expire, oldest first and a minute's worth in each round.
An alert was suggested instead, but it would not have kept anyone from being refused. Never waiting would have been simpler, but waiting is free while there is room.

## Cost
Suppose that a chat goes on for over a day only in the unread cell, and its record gives way. If its first question is then asked again by itself, with no request for privacy, that question is open.

## Test
`records_that_wait_for_an_unread_cell_never_keep_a_new_private_chat_out`
