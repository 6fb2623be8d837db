# Bug 1008: a private chat that began with a greeting became open if its first question got no answer

## How it showed
An independent check of the clients sent a private greeting to a cluster with no cells. The first question met a gateway that was restarting, the application added an apology of its own, and the user asked again. Peers drafted that turn and all later ones.

## Cause
Only the turn with the first question looked up the greeting's record ([bug 900](bug-900-chat-that-the-assistant-opens.md)). The fix of [bug 945](bug-945-greeted-chat-opens-after-an-outage.md) had every turn do so, but only in a service of cells.

## Fix
Every turn of such a chat names the greeting's id, in `OpenStream::turn`, which both a cluster and a directory use. The id that an earlier release gave the chat is now the one that is looked up separately. That suits it better, since no new record is written under it.

## Cost
For a day after a private greeting, all of that caller's chats that began with a greeting are private, as they already were with cells.

## Test
`a_private_greeting_keeps_its_chat_private_whichever_question_first_reaches_the_ledger` and `a_chat_with_a_greeting_keeps_the_level_that_an_earlier_release_recorded`.
