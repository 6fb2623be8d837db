# Bug 414 (open): a failover takes over 5 s where commits take about a second

It is left from [bug 390](bug-390-slow-commits-stretch-a-lease.md). No token is wrong or lost.

## How it shows
In simulated time, one of three whole anchors was cut off while every sync took 500 ms, so that a commit took 1 s. Its replies paused for 7.0 s, against the 5 s of promise A8. With syncs of 700 ms they paused for 9.8 s.

Commits of about 650 ms are enough if the silent anchor has the longest lease, of 2 s, because it still stores entries or the network has stalled lately. That lease gave pauses of up to 5.7 s on real processes.
An independent check later saw it with commits of about 550 ms, at a load of 145 to 185. Two of nine cuts of the leader paused replies for 5.8 and 6.3 s, and another run had a pause of 7.1 s.
Those were the syncs of bug 390's own case, 150 to 450 ms. With no delay, the pauses were 0.6 s at most.

## Cause
The pause is seven commits long. The anchor must miss three rounds. Then its eviction, the new placement of its streams and their next tokens are committed one after another, and the tokens may wait for a heartbeat that is already in flight.

## What was tried
Evicting after two missed rounds saves one commit of the seven, and [evicted running anchors three to five times as often](bug-390-slow-commits-stretch-a-lease.md#cost), so it was taken out.
Moving the streams in the round that evicts their owner would save another. That was not built, because a late heartbeat can still cancel the eviction.

Both savings together would leave five commits, which is still not under 5 s. No design could meet the limit for every speed, since the new owner and then its tokens must be committed one after the other.

## Test
`replies_pause_for_under_5_s_when_an_anchor_falls_silent_although_commits_take_a_second` is expected to fail.

## Independent check
The test fails with a pause of 7.0 s, which is seven commits, and the pause is as long if the leader is the one cut off. But it also failed as expected with the fix of bug 390 switched off, when the replies did not go on in all of its 20 s.
It now first requires that they go on within 10 s, so only this bug's pause counts as the expected failure.
