# Bug 1043: the transports lost a cancellation in a long outage

An independent check of the clients found it. A stream was closed while its cell was paused for 135 s more, and its reply ran on when the cell returned.

## Cause
A cancellation ended after 20 attempts, like any request, but had no caller to tell.

## Fix
A cancellation that no gateway has answered in those attempts joins a queue, which is worked through in turn until it is empty or the program exits. One thread serves a transport's whole queue, so a long outage does not multiply threads or requests.

## Cost
The queue holds 10,000 cancellations, and drops one for each beyond that.

## Test
The case "closing does not fail if no gateway can be told, and its cancellation outlasts the outage" in `scripted_gateways.json`. It had expected the twentieth attempt to be the last, and now expects the forty-eighth to succeed.
