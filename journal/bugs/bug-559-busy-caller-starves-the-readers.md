# Bug 559: an application that blocked its event loop between events still lost a stream

## How it showed
An independent tester of the fix of [bug 522](bug-522-slow-caller-sees-a-break-too-late.md) found it. One gateway was killed while another was up.
In Python, an asynchronous application that blocked for 0.5 s on each event got `stream_cancelled` after about 4,000 of 8,000 tokens.
In JavaScript, one that blocked for 0.2 s on each event of a short stream lost a long one that ran beside it.

## Cause
The readers got too few turns of the event loop, so the break lay unread in the socket. Python yielded once for each chunk, which can hold hundreds
of events. JavaScript stopped yielding once the caller's own stream had been read to its end. Neither waited for another stream that was resuming.

## Fix
Both hand over one event at a time, and yield to the readers whenever the caller has taken 0.1 s. If another stream of the transport is resuming,
the caller waits for that too. A first version waited only for as long as the caller had just worked. With ten callers that each blocked for 0.3 s, four streams were still lost, because their attempts timed out.
[Bug 560](bug-560-blocked-event-loop-cannot-resume.md) is what this leaves.

## Test
Two cases of `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`, on a simulated clock. "A stream is resumed while its caller
is busy with another that has been read" fails without the fix in both languages, and "a stream is resumed while its busy caller works through events that came at once" in Python.
The tester's cases now give all 8,000 tokens, as does the one with ten callers.

## Cost
An asynchronous Python caller waits 10 ms after each 0.1 s that it spends on a stream's events. In both languages, such a caller also
waits while another stream is resuming. That usually takes a fraction of a second, but can last until the other stream is given up, after 25 s. The transports cannot tell work that blocks from work that awaits, so both pay.
