# Bug 212: an anchor that crashed every few minutes ended a slow, harmless stream

The last rule of [bug 170](bug-170-lulls-between-bursts-end-a-stream.md) caused this.

## How it showed
An independent check restarted two anchors every 5 s and the third every 330 s, in simulated time. A harmless stream whose first token took longer than that was ended with `stream_crashed_servers`.

## Cause
A stream's wait for an anchor that has stayed up stopped doubling at 320 s. The third anchor was therefore always running the stream when it crashed, and eight such crashes counted as proof.

## Fix
From the sixth such trial on, the wait is also at least twice as long as the stream's owners have lasted. The anchor then crashes without the stream, which cancels those trials.

## Test
`a_slow_stream_goes_on_although_its_only_steady_anchor_restarts_every_few_minutes` failed without the fix.

## Cost
Beside an anchor that keeps restarting, a stream that takes minutes to crash its owners is ended later. A harmless one that has lost that many owners may be held back for longer.

## Independent check
A second check ran seeded histories of four hours in simulated time. One or two anchors restarted every 100 to 900 s and the rest every 3 to 40 s, at regular, jittered or random intervals.
A harmless stream whose first token took 30 to 1,000 s was ended in none of 202. It got its token in 145, and was still waiting in the rest.
In 113 more, a stream crashed each owner after 1 to 200 s, beside one or two anchors that kept restarting. It was always ended, within 15 crashes and 71 minutes. A third check switched the fix off, and the test failed.
