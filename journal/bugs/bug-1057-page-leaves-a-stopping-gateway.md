# Bug 1057: the chat page left a stopping gateway that no other could replace

## How it showed
An independent check of the fix of bug 1042 stopped the only gateway in mid-reply, and paused the anchors for 9 s. The page stayed at Reconnecting.

## Cause
The page hung up whenever its gateway said that it was cut off, and that gateway's port was closed.

## Fix
The page first checks the health of its address, as the transports do. Behind a balancer, that can delay its move by one keep-alive.

## Test
"the page stays with a gateway that is cut off, if no other would take its connection", in `browser/chat.test.js`.
