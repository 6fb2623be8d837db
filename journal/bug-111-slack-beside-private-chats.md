# Bug 111: beside private chats, short replies take over 1.14 times as long as with no drafts

This is open. It is what is left of [bug 70](bug-70-private-chats-and-selective-peers.md), and stays within the 1.2 of promise 4.

## How it showed
An independent check rehearsed replies of 32 tokens with `selective` peers, and 30% of the chats private. With each of two seeds, TPOT at p99 was 1.16 times
that with no drafts, where the scheduler promises 1.14. It was 1.19 and 1.20 at efa2275. With no private chats, one seed gave 1.06.

## Cause
It was not traced. It is probably that of bug 70: clients whose replies were rushed ask again sooner, and the streams that get no drafts bear that prefill.

## What was tried
Only the fix for bug 70.

## Test
`short_replies_beside_private_chats_stay_within_their_slack` is expected to fail.
