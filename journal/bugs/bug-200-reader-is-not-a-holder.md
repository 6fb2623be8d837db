# Bug 200: a client that resumed a response by its id lost the rest when its new gateway was cut off

It came with the fix for [bug 149](bug-149-live-gateway-taken-for-dead.md).

## How it showed
An independent check killed a gateway in the middle of a response. The client went on with `GET /v1/responses/ID?stream=true` through another gateway, and got status 200.
That gateway was then cut off at once, for longer than `--grace`. The client, which had stayed, got 173 events of 402, and the status `cancelled`. An earlier build gave it all 402.

## Cause
Such a read only looked the stream up. Its gateway became a holder later, with the heartbeat that followed its request for tokens. If that request or that heartbeat did not get through,
the dead gateway was the only holder, and the stream was cancelled for good as soon as it was abandoned.

## Fix
A read of a response's events, and a repeat that is answered in the same way, now ask to hold the stream (`StreamAction::Hold`). The ledger commits the new holder before it answers.
A poll still changes nothing.

## Test
- With whole anchors, `a_stream_is_revived_for_a_reader_that_came_after_its_first_gateway_had_exited`.
- In the gateway, `a_gateway_asks_to_hold_a_response_whose_events_are_read_but_not_one_that_is_polled`.

## Cost
A gateway's first read of an unfinished response's events waits for one commit. The link and the ledger's log have one more action.

## Independent check
With real processes, a gateway was killed, the response was read on through another, and that one was paused for more than twice the grace. The client got every event, in order.
The tests were not run with the fix switched off. The check found that such a read did not start the grace again ([bug 216](bug-216-read-of-events-leaves-the-grace-running.md)).
