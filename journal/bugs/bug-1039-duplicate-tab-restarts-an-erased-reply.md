# Bug 1039: a duplicated tab started an erased reply again, as an open stream

An independent check of the clients found it. A tab was duplicated in mid-reply and Private was pressed in the first. The untouched duplicate then started a new open stream of that chat. It did the same after Stop.

## Cause
Private and Stop erase the stream that both tabs follow. Only the tab in which they were pressed knew why, so the other took the erasure for a lapse and asked again, at its own privacy level.

## Fix
What the patron decides about a chat holds in every copy of it. A chat and each of its turns have a random id, and `localStorage` lists the ids of private chats and of stopped or replaced turns (`pages/chat/decisions.js`).
A tab applies those lists, and End chat, before every request for a reply and whenever the storage changes. A message between tabs would have missed one that was frozen or away.

## Cost
After Private, each tab finishes the reply in a private stream of its own. Each list keeps up to 1,000 ids until End chat.

## Test
`browser/duplicates.test.js` has Private and Stop, each with a running tab and with one that was away.
