# Bug 316: a fifth reader of a stream was told that it had stopped

The first fix of [bug 271](bug-271-late-reads-fill-a-link.md) caused this, and had recorded it as a cost.

## How it showed
With whole anchors, a hung gateway died, and five reads of one of its streams arrived just before the report of that. The fifth was told that the stream had stopped, which a client sees as `stream_cancelled`.
It should have had `--grace` to resume.

## Cause
Only four requests for a stream could wait for the report. The rest were answered as if the wait had ended with none.

## Fix
That of [bug 315](bug-315-late-reads-of-many-streams.md). A request that may not wait is refused for the moment, and is never given an answer that is still in doubt.

## Test
`no_reader_is_told_that_its_stream_is_stopped_because_others_wait_for_the_same_exit` failed without the fix. It tries 5 readers and 2,000.

## Cost
That of bug 315.

## Independent check
The test fails if a request that may not wait is answered at once. With real processes, a hung gateway was killed during one key's flood of late repeats. Another key repeated its request 0.3 s later,
and its reply began again within a second. The check found no way for a flood to cause `stream_cancelled`, but found [bug 342](bug-342-one-key-takes-every-wait.md).
