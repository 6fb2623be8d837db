# Bug 372: a client that had already left became the latest reader of its unstored response

It was found by the independent check of [bug 332](bug-332-stopping-gateway-erases-nothing.md), and came with the fix of [bug 10](bug-10-unstored-response-erased-early.md).

## How it showed
In simulated time, a client asked for a response with `store: false` and an `Idempotency-Key`, and hung up before the anchors had answered. Its gateway then told the ledger that it had a new reader, and that this reader had left.

The rest was read in the code. If the client has repeated its request at another gateway by then, that gateway's word no longer counts. The response is erased a grace after it has been sent, and not at once.
If that gateway is paused for longer than the grace, the response is erased while its client waits.

## Cause
A gateway stopped repeating the news of a reader once that reader had gone, but always sent it the first time.

## Fix
It is not sent for a reader that has already gone without its reply. The gateway still says that the reader has left, which begins the grace if the stream has had no other.

## Test
`a_client_that_left_before_its_response_was_opened_does_not_become_its_latest_reader` fails without the fix.

## Cost
A repeat that is given up before it is answered counts as no return. So if the client's first gateway has died, its response is kept for `--retention`. No format has changed.
News that is already on its way could still come late, which was [bug 374](bug-374-late-news-of-an-earlier-reader.md).

## Independent check
The test fails with the fix switched off. An ordinary client that gives up does not leave its text behind, because the ledger needs no earlier news of a reader to accept that it has left.
In the ledger's tests, such a response is erased one grace later, whether it is running or finished, and also after an earlier reading. A repeat that is being read is not disturbed, whichever news comes first.
A request without a key takes a path that the fix did not change. The gateway and the ledger were tested apart, and no real processes were run.

The cost above breaks a promise, so it is the open [bug 389](bug-389-given-up-repeat-begins-no-grace.md). The check also found the older [bug 388](bug-388-late-opening-keeps-an-unstored-response.md), which is open too.
