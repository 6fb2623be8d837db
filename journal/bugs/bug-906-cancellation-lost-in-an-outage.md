# Bug 906: the transports lost a cancellation in a short outage

An independent check of the clients found it. A stream was closed while two anchors were paused for 15 s, and its reply ran on.

## Cause
A cancellation got one attempt on each gateway, so that closing a stream would not take long.

## Fix
Closing still waits for only that round. A cancellation then gets the rest of its `attempts` in the background, as any request does. Those do not keep a program from exiting.
The case "closing does not fail if no gateway can be told" now expects all twenty attempts.

## Test
The case "a cancellation is repeated until a gateway carries it out" in `scripted_gateways.json`.
