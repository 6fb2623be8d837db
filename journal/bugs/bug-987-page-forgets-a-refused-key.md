# Bug 987: End chat left a stream whose key had been answered with an offer

An independent check of the clients suspected it. When a proxy sent a request twice and the second copy got an offer, the first copy's reply could still be read after End chat.

## Cause
The page forgot a key that was refused at its only use.

## Fix
Such a key is erased like any other. While the directory is down, erasing a key that no reachable cell has gives 503. Waiting for that would keep every End chat of an outage from finishing, so after one such answer the page goes on trying in the background.

## Cost
One more request and tombstone for each offer. If that copy's cell is unreachable, the page says that the chat is erased before the copy is.

## Test
"a key that was answered with an offer is erased, since a proxy may have sent it twice", in `browser/chat.test.js`.
Beside it, "expected to fail: a chat is not called erased while a duplicate's cell cannot be reached" shows what is left.
