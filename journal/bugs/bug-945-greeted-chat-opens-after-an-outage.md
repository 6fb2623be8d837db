# Bug 945: a private chat that began with a greeting became open after an outage of the directory

## How it showed
An independent check of the clients paused the directory for a second, while the user asked the first question after a private greeting. That turn ran as private, and peers drafted all later ones.

## Cause
Since [bug 900](bug-900-chat-that-the-assistant-opens.md), only that one turn copied the greeting's level to the chat's own id. Without the directory nothing is recorded.

## Fix
In a service of cells, every later turn of such a chat has the directory look up the greeting's id too, which copies the level. If that gets no answer, the turn runs as private.

## Cost
One more question to the directory for those turns. A caller's greetings share one id, so for a day after a private one its older chats that began with a greeting become private too.

## Test
`a_private_greeting_keeps_its_chat_private_whichever_turn_misses_the_directory`.
