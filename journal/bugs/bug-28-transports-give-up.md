# Bug 28: the resuming transports gave up at a second failure

## How it showed
A reply that was not streamed failed when its second gateway died long after its first, although a third was up.

## Cause
Only a new event stopped the clock that counts time spent failing. A whole reply has no events, and nor has a stream that waits.

## Fix
The clock also starts afresh after a keep-alive, and when a connection breaks after it has lasted 5 s, or half the limit if that is less. A
proxy's 502 counts as such a break. Refusals and timeouts never restart it, so the transports still give up.

## Test
`the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`, in both languages.

## Independent check
The runs of [bug 18](bug-18-transports-end-early.md) cut many requests several times, and none was given up. By reading,
a whole reply that outlasts a proxy's timeout twice still gets that proxy's 504.
