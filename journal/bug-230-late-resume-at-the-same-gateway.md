# Bug 230: a late resume could restart a stream if it waited on the gateway that its client had left

It was left from [bug 223](bug-223-late-resume-restarts-a-stream.md). The client got the reply that it had asked for.

## How it showed
A client left, and its gateway was cut off before it could release the stream. After the grace the client resumed at that same gateway, which was then paused while the request waited, or stayed cut off for
a whole `--grace` of under 4 s. The resume got the rest of the reply, in place of `stream_cancelled`.

## Cause
The ledger records which gateways hold a stream, and not for which requests. So this request looked like one that the ledger had heard in time, and whose answer was lost.

## Fix
Such a request now counts as late if the gateway and the ledger both find it so:

- The stream's last client had left this gateway over a grace before the request came (`upstream/absences.rs`). The gateway's own pauses are not counted, and a request within the grace clears the record even if it gets 503.
- The ledger's answer says that the stream has been abandoned for longer than the request has waited. The client may have used another gateway meanwhile, or an outage may have made its grace longer.

So a client that comes back within the grace to the gateway that it left keeps its reply, however fast the ledger's clock runs. Where the two disagree the stream is revived, which is [bug 299](bug-299-late-resume-during-an-outage.md).

The first plan was to number the requests, and to revive a stream only for one that the ledger had heard. It was not built, because it would refuse a client that came back in time to a gateway that was paused before any anchor heard of it.

## Test
`a_late_repeat_revives_nothing_although_it_waits_on_the_gateway_that_holds_its_stream` was expected to fail. It asks for the same outcome, but its client now really opens the stream and leaves, and its scripted anchors give the stream's age.
The test after it pauses the gateway. Four more in that file guard clients that are in time, and `a_resume_is_told_for_how_long_at_least_the_stream_has_been_abandoned` is in the ledger.

## Cost
The description of a stream has one more field, on the link and in the ledger. A gateway remembers the ids of up to 16,384 streams whose clients left before the end.

A client that returns to a gateway after over a grace at another, and then waits through a pause there, depends on the comparison of the two clocks. It is refused if the ledger's gains more during that pause than was left of its grace.

## Independent check
There has been none yet, and the fix was not tried with real processes.
