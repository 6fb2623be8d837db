# Bug 345: a fix for bug 230 refused some clients that had come back in time

An independent check of the fix for [bug 230](bug-230-late-resume-at-the-same-gateway.md) found it.

## How it showed
A client left one gateway, read at another for over a grace, and came straight back to the first. It got `stream_cancelled` in each of these cases, where it had been served before that fix:

- The gateway was paused when the request came, and again while it waited for the answer. This was also shown with real processes and `--grace 3s`.
- The gateway was cut off and answered 503, and was then paused while the client's next request waited.
- The gateway was paused for 40 s while the request waited, and the ledger's clock ran 3% fast. The grace was 1 s.

## Cause
The gateway took the client to be late because it had left over a grace ago, and knew nothing of its time at the other gateway. The ledger's answer seemed to confirm that, since the stream
had been abandoned before the wait began. But the client had come back before the wait began, too.

## Fix
The fix of bug 230 was undone. A lost reply is worse than a reply that a late client had asked for, and that fix had closed only some of its bug's cases.

## Test
`a_client_that_returns_in_time_from_another_gateway_gets_its_reply_after_two_pauses` and `a_client_that_returns_in_time_from_another_gateway_and_gets_503_is_not_late_afterwards`, in the gateway, both failed with that fix in place.
Their scripted anchors then also gave the stream's true age, which the answer no longer has. The tests of bugs 81, 213, 223 and 230 again ask just what they did before it.
The tests that came with that fix went with it, since they told their cases apart only by that age and by the gateway's record of who had left.

## Cost
Bug 230 is open again.
