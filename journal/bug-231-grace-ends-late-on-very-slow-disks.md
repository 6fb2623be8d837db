# Bug 231 (open): on very slow disks, a stream that no one reads still stops late

It is left from [bug 194](bug-194-slow-disks-stretch-the-grace.md). No token is wrong or lost.

## How it shows
A stream with an `Idempotency-Key` runs for more than 5 s beyond `--grace` after its client has left, in two cases:

- Commits take seconds. The decision to stop is itself a few commits late, and rounds of 3 s or more use up only 100 ms of the grace each.
- Commits take over 100 ms, and the leader has restarted since the client left. The stream can then stop up to one grace late.

## Cause
A round of 3 s may be an outage, during which no client can come back, so counting it could take the reply from a client that returns in time. The notes by which shorter rounds are counted are kept in memory.

## What a fix needs
None has been tried. For the second case, the ledger would date each stream's last follower by a second clock, in its state. The first needs a way to tell a slow commit from an outage.

## Test
`a_stream_stops_on_time_although_every_commit_takes_seconds` and `a_stream_stops_on_time_on_slow_disks_although_the_leader_has_just_restarted` are expected to fail.
