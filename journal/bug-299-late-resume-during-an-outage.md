# Bug 299 (open): a late resume can restart a stream if an outage or a pause hides how late it is

It is left from [bug 230](bug-230-late-resume-at-the-same-gateway.md). The client gets the reply that it had asked for.

## How it shows
A late resume waits on the gateway that its client had left, as in bug 230. It still gets the rest of the reply, in place of `stream_cancelled`, if one of these holds too:

- While it waits, the anchors have an outage that lasts longer than the stream had been abandoned when it came.
- The gateway had run for less than a grace since it saw the client leave, because it was paused.
- The gateway has no record that the client left, because another request for the stream came in time and failed, or 16,384 others have left since.

## Cause
The ledger's clocks leave out outages, so its answer understates for how long the stream has been abandoned. A gateway that was paused cannot tell when a connection closed or a request came.
In each case the same observations fit a client that was in time.

## What a fix needs
The fix of bug 230 is the attempt, and these are the cases in which it finds for the client. Going by the gateway's record alone would close the first, but refuses the client of
`a_client_that_left_long_ago_gets_its_reply_if_the_stream_still_ran_when_it_came_back`. Each anchor could instead time the abandonment by its own clock, which would help unless it had restarted. That has not been tried.

## Test
`a_late_repeat_revives_nothing_although_it_waits_through_an_outage` is expected to fail.
