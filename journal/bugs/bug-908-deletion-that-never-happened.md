# Bug 908: a transport confirmed a deletion that never happened

An independent check of the clients found it. The first gateway was paused, and the deletion of a response that was not stored got `deleted: true` in place of 404.

## Cause
The fix of bug 524 guessed that any 404 after an unanswered attempt meant success.

## Fix
That guess is deleted from both transports. [A deletion can now be repeated](bug-736-repeated-deletion-gets-404.md), so the gateway itself answers as bug 524 requires. Its two scripted cases gave way to the test below.

## Test
The case "a deletion that is repeated gets what the gateway says, and is never taken for done" in `scripted_gateways.json`.
