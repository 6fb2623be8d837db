# Bug 987: End chat left a stream whose key had been answered with an offer

An independent check of the clients suspected it. When a proxy sent a request twice and the second copy got an offer, the first copy's reply could still be read after End chat.

## Cause
The page forgot a key that was refused at its only use.

## Fix
Such a key is erased like any other. While the directory is down, erasing a key that no reachable cell has gives 503. Waiting for that would keep every End chat of an outage from finishing, so after one such answer the page goes on trying in the background.

At first it then said that the chat had been erased, which it could not know. It now says that the chat is erased from this computer, and that the servers will erase it.

## Cost
One more request and tombstone for each offer.

## Test
"a key that was answered with an offer is erased, since a proxy may have sent it twice", in `browser/chat.test.js`.
Beside it is "a chat is not called erased while a duplicate's cell cannot be reached".
