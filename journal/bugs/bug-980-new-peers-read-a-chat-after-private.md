# Bug 980: new peers were sent a chat after Private was pressed

An independent check of the clients found it. Private was pressed at the start of a reply, and terminals that started later drafted 936 tokens of it.

## Cause
The page restarted only a turn that had had no token. Otherwise it told the servers nothing, and the stream stayed open.

## Fix
Private erases any unfinished stream that is not private, and asks again with the same seed. The page already compares such a repeat with what it has shown, and then goes on.
Meanwhile it says that it is reconnecting, and the repeated tokens put off the idle erasure. Raising a running stream's level would spare the pause, but needs a new ledger command that the last release lacks.

## Cost
The reply pauses for as long as the anchor takes to write the shown part again.

## Test
"Private ends a reply's open stream, and the reply goes on in a private one", in `browser/chat.test.js`.
