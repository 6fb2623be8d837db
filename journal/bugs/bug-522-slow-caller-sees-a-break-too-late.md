# Bug 522: a slow caller of the transports saw a break only after the grace

## How it showed
An independent tester of the clients found it. An application took five tokens a second of a reply of 8,000, and its gateway was killed after 10 s.
Although another gateway was up, the reply ended with `stream_cancelled` after about 5,000 tokens. Python and JavaScript did the same.

## Cause
The transports read only when the application asked for more. The break lay in the socket behind the events that had not been read, so they
came to it after the anchors had ended the stream.

## Fix
Each stream is read as fast as it comes, by a thread, a task or a chain of promises, and is resumed as soon as it breaks. Its events are kept
until the application takes them, and an error comes after the events before it.

An asynchronous application may work on each event without ever yielding to the event loop. So the transports yield between events, and give
it none while they are resuming, or else each attempt could time out. Closing a stream or its client stops the reading.

## Test
Three cases of `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`,
such as "a stream is resumed while its caller takes nothing", failed before the fix in both languages. A fourth checks that a closed stream is not resumed.
The tester's case now gives all 8,000 tokens in both languages. Some callers that block the event loop between events still lost a stream, which is [bug 559](bug-559-busy-caller-starves-the-readers.md).

## Cost
A slow application holds up to a whole reply's events in memory, and the blocking Python transport has a thread for each stream.
Closing that transport waits for those threads, each of which stops at its next event or keep-alive, or after 10 s of silence.
An asynchronous application that blocks its event loop for the whole grace at once still cannot resume in time ([bug 560](bug-560-blocked-event-loop-cannot-resume.md)).
