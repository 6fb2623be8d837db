# Bug 560 (open): a stream is lost if the application leaves its event loop no time to resume it

It is what the fix of [bug 559](bug-559-busy-caller-starves-the-readers.md) leaves. The author of that fix found it by reading.

## How it shows
A gateway fails while an asynchronous application blocks its event loop for the whole grace. The anchors end the stream, and the application gets
the events that had reached it and then an error. The same can happen if other tasks keep blocking the loop, so that it turns only every few seconds.
The blocking Python transport is not affected.

## Cause
The asynchronous transports read and resume on the application's event loop. They can hold back the caller of a stream, but no other task.

## What a fix needs
The reading must move to another thread: in Python one with an event loop of its own, and in JavaScript a worker, to which a caller's own `fetch` cannot be passed.
That has not been tried. An application avoids the bug by doing its blocking work in another thread.

## Test
`a_stream_is_resumed_although_its_event_loop_is_blocked_for_the_whole_grace` is expected to fail. It runs on a simulated clock.

## Another case
An independent tester of the fix of bug 559 had a Python caller block for 1 s on each event, and killed its gateway. The other gateway was 30 ms away, over TLS. That stream was resumed, but an unstreamed request beside it failed, as did a stream on a second transport.
A caller yields only to the streams of its own transport.
