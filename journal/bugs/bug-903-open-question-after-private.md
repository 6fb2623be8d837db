# Bug 903: the chat page sent a question as open after Private was pressed

An independent check of the clients found it. The gateway was down, the patron asked and then pressed Private, and a peer read the question when the gateway returned.

## Cause
A turn's privacy was fixed when it was asked, although its request can start a stream much later: after an outage, a refusal, or the lapse of its first stream.

## Fix
Every new key of a turn takes the chat's present level. Pressing Private gives a turn that has had no token a new key, and erases the old one. It costs that turn its place in the queue.

## Test
"a question that has yet to reach a server is sent as private once Private is pressed", in `browser/chat.test.js`.
