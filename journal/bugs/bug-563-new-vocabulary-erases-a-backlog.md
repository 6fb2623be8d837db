# Bug 563: a change to another vocabulary erased replies that a gateway was still fetching

## How it showed
An independent tester of the fix of [bug 527](bug-527-new-vocabulary-erases-an-undelivered-reply.md) found it. A gateway was paused while its replies finished and `draftmesh model` waited.
It came back with a large backlog, on a link of 1 Mbit/s or with little CPU. The change was made 4 s later, and clients that had never left got `stream_erased`: 7 of 8 in one case, and all 48 in the other.
That broke D12 in [the list](verdicts.md).

## Cause
The ledger took a gateway that had been heard for 2 s to have fetched everything, however far behind it was.

## Fix
Anchors already report the streams that gateways follow, and a finished stream is followed until its end has been sent. The ledger now notes when it last had such a report, and when it last stopped awaiting
a gateway. The change waits for `--grace` after that, which also gives the tokens in the link's buffers time to arrive. [Bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md) has the same fix.

## Test
`a_change_waits_for_as_long_as_a_gateway_is_fetching_a_finished_reply` fails without the fix. With real processes, every client in both of the tester's cases now gets its whole reply.

## Cost
New requests are refused for as long as a gateway goes on fetching, and for `--grace` more. At the latest, that ends when the stored replies expire.
